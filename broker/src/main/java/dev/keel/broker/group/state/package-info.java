/**
 * The replicated state of a vnode's consumer groups. It is a pure state machine, which checks term,
 * generation and ownership when a command is applied.
 */
@NullMarked
package dev.keel.broker.group.state;

import org.jspecify.annotations.NullMarked;
