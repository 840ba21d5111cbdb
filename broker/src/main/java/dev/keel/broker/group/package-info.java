/**
 * What a vnode's leader does for its groups. It is their one coordinator for as long as its term
 * lasts, and every answer it gives rests on a quorum round or a committed entry of that term.
 */
@NullMarked
package dev.keel.broker.group;

import org.jspecify.annotations.NullMarked;
