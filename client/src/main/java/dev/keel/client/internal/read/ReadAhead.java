package dev.keel.client.internal.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Bounds the bytes that a reader or member has fetched and not yet polled. Windows cannot, since a
 * broker sends a whole batch however small the window, and there is a stream for every range. So a
 * batch that finds no room is dropped, and its stream is paused. Paused streams then take turns.
 */
final class ReadAhead {
  private static final int READER_BYTES = 32 << 20;
  private static final int CLIENT_BYTES = 128 << 20;

  /** Always allowed, so that those who keep up do not wait behind those who hold the room. */
  private static final int LEAST_BYTES = 32 << 10;

  private static final int MOST_REOPENING = 8;

  private final RecordStreams streams;
  private final BooleanSupplier starved;
  private final Queue<RecordStream> paused = new ArrayDeque<>(0);
  private final List<RecordStream> reopening = new ArrayList<>(0);
  private long bytes;

  /** {@code starved} is whether a poll waits and has no record. It may then take one batch. */
  ReadAhead(RecordStreams streams, BooleanSupplier starved) {
    this.streams = streams;
    this.starved = starved;
  }

  boolean admits(int weight) {
    return bytes + weight <= LEAST_BYTES
        || (bytes + weight <= READER_BYTES && streams.bufferedBytes() + weight <= CLIENT_BYTES)
        || starved.getAsBoolean();
  }

  /** Whether there are so many readers that they cannot each keep the rest of one batch. */
  boolean isExhausted() {
    return bytes > LEAST_BYTES && streams.bufferedBytes() > 2L * CLIENT_BYTES;
  }

  void add(long change) {
    bytes += change;
    streams.addBufferedBytes(change);
  }

  boolean hasPaused() {
    return !paused.isEmpty();
  }

  void pause(RecordStream recordStream) {
    paused.add(recordStream);
  }

  void forget(TopicFetcher fetcher) {
    paused.removeIf(recordStream -> recordStream.fetcher().equals(fetcher));
  }

  /** Leaves half of the room free, so that what the reopened streams bring is seldom dropped. */
  void reopenSome() {
    if (paused.isEmpty() && reopening.isEmpty()) {
      return;
    }
    reopening.removeIf(recordStream -> !recordStream.awaitsFirstBatch());
    boolean roomy = bytes < READER_BYTES / 2 && streams.bufferedBytes() < CLIENT_BYTES / 2;
    int most = roomy ? MOST_REOPENING : starved.getAsBoolean() ? 1 : 0;
    while (!paused.isEmpty() && reopening.size() < most) {
      RecordStream next = paused.remove();
      reopening.add(next.fetcher().reopen(next));
    }
  }
}
