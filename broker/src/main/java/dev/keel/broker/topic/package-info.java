/**
 * What a vnode's leader does for its topics: it places and seals segments, tells clients where to
 * read and write, and splits, merges and expires. All of it is driven from the replicated state, so
 * that the next leader finishes whatever this one leaves.
 */
@NullMarked
package dev.keel.broker.topic;

import org.jspecify.annotations.NullMarked;
