/**
 * Rebuilds a vnode's topics from the segments' copies, after the vnode has lost its majority for
 * good. Start at {@link dev.keel.broker.topic.recovery.ArcRebuild}.
 */
@NullMarked
package dev.keel.broker.topic.recovery;

import org.jspecify.annotations.NullMarked;
