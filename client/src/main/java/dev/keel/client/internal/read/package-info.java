/**
 * Reading, with or without a group. A {@code TopicFetcher} follows a topic's keys from segment to
 * segment over {@code RecordStream}s, and a {@code PollDispatcher} keeps the batches in a {@code
 * FetchBuffer} until the application polls.
 */
@NullMarked
package dev.keel.client.internal.read;

import org.jspecify.annotations.NullMarked;
