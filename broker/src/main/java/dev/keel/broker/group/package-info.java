/**
 * The group coordinator: what a vnode's leader does for its consumer groups. It is their only
 * coordinator for its term, and every reply rests on a ReadIndex round or a committed entry of that
 * term.
 */
@NullMarked
package dev.keel.broker.group;

import org.jspecify.annotations.NullMarked;
