package dev.keel.client.internal.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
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

  /** What all of one client's readers and members hold. */
  static final class Shared {
    /** Those with more than the least, in the order of their last polls. */
    private final SequencedSet<ReadAhead> holders = new LinkedHashSet<>();

    private long bytes;
  }

  private final Shared shared;
  private final BooleanSupplier starved;
  private final Runnable dropAll;
  private final Queue<RecordStream> paused = new ArrayDeque<>(0);
  private final List<RecordStream> reopening = new ArrayList<>(0);
  private long bytes;

  /** Each poll allows one batch beyond the limits, so that a paused stream always gets its turn. */
  private boolean hasTurn;

  /**
   * @param starved whether a poll waits and has no record. It may then take any batch
   * @param dropAll gives up all that is held, to be fetched again at the next poll
   */
  ReadAhead(Shared shared, BooleanSupplier starved, Runnable dropAll) {
    this.shared = shared;
    this.starved = starved;
    this.dropAll = dropAll;
  }

  void onPoll() {
    hasTurn = true;
    if (bytes > LEAST_BYTES) {
      shared.holders.addLast(this);
    }
  }

  boolean admit(RecordStream recordStream, int weight) {
    if (bytes + weight <= LEAST_BYTES
        || (bytes + weight <= READER_BYTES && shared.bytes + weight <= CLIENT_BYTES)
        || starved.getAsBoolean()) {
      return true;
    }
    boolean inTurn = hasTurn && reopening.contains(recordStream);
    hasTurn &= !inTurn;
    return inTurn;
  }

  /** Batches beyond the limits add up over many readers, so those that polled longest ago yield. */
  void add(long weight) {
    bytes += weight;
    shared.bytes += weight;
    if (bytes > LEAST_BYTES) {
      shared.holders.add(this);
      while (shared.bytes > 2L * CLIENT_BYTES && !shared.holders.getFirst().equals(this)) {
        ReadAhead idlest = shared.holders.removeFirst();
        idlest.hasTurn = false;
        idlest.dropAll.run();
      }
    }
  }

  void remove(long weight) {
    boolean wasHolder = bytes > LEAST_BYTES;
    bytes -= weight;
    shared.bytes -= weight;
    if (wasHolder && bytes <= LEAST_BYTES) {
      shared.holders.remove(this);
    }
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
    boolean roomy = bytes < READER_BYTES / 2 && shared.bytes < CLIENT_BYTES / 2;
    boolean needy = starved.getAsBoolean() || (hasTurn && bytes <= LEAST_BYTES);
    int most = roomy ? MOST_REOPENING : needy ? 1 : 0;
    while (!paused.isEmpty() && reopening.size() < most) {
      RecordStream next = paused.remove();
      reopening.add(next.fetcher().reopen(next));
    }
  }
}
