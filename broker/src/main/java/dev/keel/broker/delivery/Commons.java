package dev.keel.broker.delivery;

import dev.keel.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The memory and time that all of a broker's streams share. Streams that keep up read what is in
 * memory anyway. Those that are behind take turns here, a connection at a time, so that however
 * many there are they hold little, keep the disk's queue short, and leave the loop to the others.
 */
final class Commons {
  private static final long MAX_CATCHING_UP_BYTES = 32 << 20;
  private static final long TURN_BYTES = 4 << 20;
  private static final int READ_OVERHEAD_BYTES = 4 << 10;
  private static final long SHARED_BYTES = 128 << 20;
  private static final int SMALLEST_SHARE_BYTES = 64 << 10;
  private static final int LARGEST_SHARE_BYTES = 4 << 20;

  /** For the positions of all streams. A stream itself counts as some steps. */
  private static final long MAX_STEPS = 12 << 20;

  private static final int STEPS_A_STREAM = 24;

  private final Loop loop;
  private final SequencedSet<Subscriber> waiting = new LinkedHashSet<>();
  private int subscribers;
  private long steps;
  private long catchingUpBytes;
  private long turnBytes;
  private boolean turnDue;

  Commons(Loop loop) {
    this.loop = loop;
  }

  void addSubscribers(int change) {
    subscribers += change;
  }

  /** How much may be on its way to one connection: the less, the more there are. */
  int shareBytes() {
    return Math.clamp(
        SHARED_BYTES / Math.max(1, subscribers), SMALLEST_SHARE_BYTES, LARGEST_SHARE_BYTES);
  }

  void addStreams(int change, int stepsEach) {
    steps += (long) change * (STEPS_A_STREAM + stepsEach);
  }

  boolean hasTooManyStreams() {
    return steps >= MAX_STEPS;
  }

  /** Counts bytes that streams which are behind are reading, or having confirmed. */
  void hold(int bytes) {
    catchingUpBytes += bytes;
    turnSoon();
  }

  /** Counts against this turn what has been read for a stream that is behind. */
  void spend(int bytes) {
    turnBytes += bytes + READ_OVERHEAD_BYTES;
  }

  void await(Subscriber subscriber) {
    waiting.add(subscriber);
    turnSoon();
  }

  private void turnSoon() {
    if (!turnDue && !waiting.isEmpty() && catchingUpBytes < MAX_CATCHING_UP_BYTES) {
      turnDue = true;
      loop.execute(this::giveTurns);
    }
  }

  private void giveTurns() {
    turnBytes = 0;
    while (!waiting.isEmpty()
        && catchingUpBytes < MAX_CATCHING_UP_BYTES
        && turnBytes < TURN_BYTES) {
      waiting.removeFirst().takeTurn();
    }
    turnDue = false;
    turnSoon();
  }
}
