/**
 * The replicated state of a vnode's topics. It is a pure state machine: it reads no clock, and
 * checks every precondition when a command is applied.
 */
@NullMarked
package dev.keel.broker.topic.state;

import org.jspecify.annotations.NullMarked;
