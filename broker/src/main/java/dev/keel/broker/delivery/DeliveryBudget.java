package dev.keel.broker.delivery;

import dev.keel.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The memory and time that all of a broker's streams share. Streams that keep up read what is in
 * memory anyway. Those that are behind take turns here, a connection at a time, so that however
 * many there are they hold little, keep the disk's queue short, and leave the loop to the others.
 * Every other turn is for a stream that has just been opened near its end, as after a split or a
 * failover, which would otherwise wait for all who read history.
 */
final class DeliveryBudget {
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
  private final SequencedSet<ConnectionSubscriptions> waiting = new LinkedHashSet<>();
  private final SequencedSet<ConnectionSubscriptions> hurried = new LinkedHashSet<>();
  private boolean hurriedWentLast;
  private int subscribers;
  private long steps;
  private long catchingUpBytes;
  private long turnBytes;
  private boolean turnDue;

  DeliveryBudget(Loop loop) {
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

  void await(ConnectionSubscriptions subscriber) {
    waiting.add(subscriber);
    turnSoon();
  }

  void hurry(ConnectionSubscriptions subscriber) {
    hurried.add(subscriber);
    turnSoon();
  }

  private boolean mayGiveTurn() {
    return !(waiting.isEmpty() && hurried.isEmpty()) && catchingUpBytes < MAX_CATCHING_UP_BYTES;
  }

  private void turnSoon() {
    if (!turnDue && mayGiveTurn()) {
      turnDue = true;
      loop.execute(this::giveTurns);
    }
  }

  private void giveTurns() {
    turnBytes = 0;
    while (mayGiveTurn() && turnBytes < TURN_BYTES) {
      hurriedWentLast = waiting.isEmpty() || (!hurried.isEmpty() && !hurriedWentLast);
      (hurriedWentLast ? hurried : waiting).removeFirst().takeTurn();
    }
    turnDue = false;
    turnSoon();
  }
}
