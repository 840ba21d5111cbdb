package dev.keel.lab.checker.rules;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the reading of one key, by one group or one reader, against its log and the commits. */
public final class ReadingCheck {
  private final KeyLog<?> log;
  private final List<? extends ObservedDelivery> deliveries;
  private final RuleContext context;
  private long @Nullable [] passableNanos;

  /** The deliveries come life by life, each in the order of its reading. */
  public ReadingCheck(
      KeyLog<?> log, List<? extends ObservedDelivery> deliveries, RuleContext context) {
    this.log = log;
    this.deliveries = deliveries;
    this.context = context;
  }

  /** Checks a reading that had to begin at a position. */
  public void checkFrom(int start) {
    checkEachLifeReadsOn(start);
    if (deliveries.size() > 1 && !isOneLife(deliveries.getFirst(), deliveries.getLast())) {
      checkOneMemberInAGeneration();
      checkNothingCommittedComesAgain();
    }
  }

  /**
   * A life reads the log in order. It may begin or go on further along, when it gains or regains
   * the key in a new generation, but only as far as a commit could have brought the cursor by then.
   */
  private void checkEachLifeReadsOn(int start) {
    BitSet had = new BitSet();
    ObservedDelivery previous = null;
    int next = start;
    for (ObservedDelivery delivery : deliveries) {
      if (previous != null && !isOneLife(previous, delivery)) {
        previous = null;
        next = start;
        had.clear();
      }
      RecordOutcome record = delivery.fate();
      if (had.get(record.index())) {
        report(ViolationKind.REPEATED, delivery, () -> "which had it already");
      } else if (record.isStored() && record.position() < next) {
        report(ViolationKind.READ_OUT_OF_ORDER, delivery, () -> "which was past it");
      } else if (record.position() > next) {
        checkJump(previous, delivery, start);
      }
      had.set(record.index());
      next = Math.max(next, record.position() + 1);
      previous = delivery;
    }
  }

  private void checkJump(
      @Nullable ObservedDelivery previous, ObservedDelivery delivery, int start) {
    if (previous != null && previous.generation() == delivery.generation()) {
      report(ViolationKind.SKIPPED, delivery, () -> "straight after " + previous.fate());
    } else if (context.precedes(
        delivery.polledNanos(), passableNanos(start)[delivery.fate().position() - 1])) {
      report(ViolationKind.SKIPPED, delivery, () -> "past a record that it was due");
    }
  }

  /** For each position, from when the committed cursor may have been beyond it. */
  private long[] passableNanos(int start) {
    if (passableNanos == null) {
      long[] passable = new long[log.stored().size()];
      Arrays.fill(passable, RecordOutcome.NEVER);
      Arrays.fill(passable, 0, start, Long.MIN_VALUE);
      for (ObservedDelivery delivery : deliveries) {
        if (delivery.fate().isStored()) {
          int position = delivery.fate().position();
          passable[position] = Math.min(passable[position], delivery.cover().triedNanos());
        }
      }
      for (int position = 1; position < passable.length; position++) {
        passable[position] = Math.max(passable[position], passable[position - 1]);
      }
      passableNanos = passable;
    }
    return passableNanos;
  }

  private void checkOneMemberInAGeneration() {
    Map<Long, ObservedDelivery> holders = new HashMap<>();
    ObservedDelivery previous = null;
    for (ObservedDelivery delivery : deliveries) {
      if (previous == null
          || previous.member() != delivery.member()
          || previous.generation() != delivery.generation()) {
        ObservedDelivery holder =
            holders.computeIfAbsent(delivery.generation(), unused -> delivery);
        if (holder.member() != delivery.member()) {
          report(
              ViolationKind.TWO_HOLDERS,
              delivery,
              () -> "though " + holder.holder() + " had that key");
        }
      }
      previous = delivery;
    }
  }

  /**
   * Only one life may commit a record, and no successor gets it after that. A predecessor may: one
   * that was frozen still hands over what it had buffered, but is then refused its commit.
   */
  private void checkNothingCommittedComesAgain() {
    @Nullable ObservedDelivery[] firstCommitted = new ObservedDelivery[log.sent().size()];
    for (ObservedDelivery delivery : deliveries) {
      ObservedDelivery first = firstCommitted[delivery.fate().index()];
      if (delivery.cover().succeededNanos()
          < (first == null ? RecordOutcome.NEVER : first.cover().succeededNanos())) {
        firstCommitted[delivery.fate().index()] = delivery;
      }
    }
    for (ObservedDelivery delivery : deliveries) {
      ObservedDelivery first = firstCommitted[delivery.fate().index()];
      if (first == null || isOneLife(first, delivery)) {
        continue;
      }
      if (delivery.cover().succeededNanos() != RecordOutcome.NEVER) {
        report(
            ViolationKind.COMMITTED_TWICE,
            delivery,
            () -> "which committed it, as did " + first.holder());
      }
      if (!isOfEarlierOwner(delivery, first)
          && context.precedes(first.cover().succeededNanos(), delivery.polledNanos())) {
        report(
            ViolationKind.REPLAYED,
            delivery,
            () -> "after " + first.holder() + " had committed it");
      }
    }
  }

  private static boolean isOneLife(ObservedDelivery one, ObservedDelivery other) {
    return one.member() == other.member() && one.life() == other.life();
  }

  /** Whether one was served under an earlier ownership, whenever it may have been handed over. */
  private static boolean isOfEarlierOwner(ObservedDelivery one, ObservedDelivery other) {
    return one.member() == other.member()
        ? one.life() < other.life()
        : one.generation() < other.generation();
  }

  private void report(ViolationKind kind, ObservedDelivery delivery, Supplier<String> why) {
    context.report(
        kind, () -> delivery.fate() + " reached " + delivery.holder() + ", " + why.get());
  }
}
