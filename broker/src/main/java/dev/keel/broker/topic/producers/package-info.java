/**
 * What a topic remembers of its producers, so that a record that is sent again after a seal is
 * stored once. It is part of a vnode's replicated state, and is kept once for the topic, however
 * many ranges that has.
 */
@NullMarked
package dev.keel.broker.topic.producers;

import org.jspecify.annotations.NullMarked;
