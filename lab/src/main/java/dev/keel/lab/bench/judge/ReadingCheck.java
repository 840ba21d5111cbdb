package dev.keel.lab.bench.judge;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds one group's reading of one key against the key's log and the group's commits.
 *
 * @param deliveries in the order {@link Delivery#AS_READ}
 */
record ReadingCheck(Run run, Key key, List<Delivery> deliveries, Breaches breaches) {
  void check() {
    checkOneMemberInAGeneration();
    checkEachLifeReadsOn();
    if (deliveries.size() > 1 && !deliveries.getFirst().isOfSameLife(deliveries.getLast())) {
      checkNothingCommittedComesAgain();
    }
  }

  private void checkOneMemberInAGeneration() {
    Map<Long, Delivery> holders = new HashMap<>();
    Delivery previous = null;
    for (Delivery delivery : deliveries) {
      if (previous == null
          || previous.member() != delivery.member()
          || previous.generation() != delivery.generation()) {
        Delivery holder = holders.computeIfAbsent(delivery.generation(), unused -> delivery);
        if (holder.member() != delivery.member()) {
          report(Breach.TWO_HOLDERS, delivery, () -> "though " + holder.holder() + " had that key");
        }
      }
      previous = delivery;
    }
  }

  /**
   * A life reads the log in order. It may begin or go on further along, when it gains or regains
   * the key, but only as far as a commit could have brought the cursor by then.
   */
  private void checkEachLifeReadsOn() {
    long[] passableNanos = passableNanos();
    @Nullable Delivery[] latest = new Delivery[key.events.size()];
    Delivery previous = null;
    int next = 0;
    for (Delivery delivery : deliveries) {
      if (previous != null && !previous.isOfSameLife(delivery)) {
        next = 0;
      }
      previous = delivery;
      int position = delivery.event().position;
      Delivery before = latest[delivery.event().index];
      latest[delivery.event().index] = delivery;
      if (before != null && before.isOfSameLife(delivery)) {
        report(Breach.REPEATED, delivery, () -> "which had it already");
      } else if (position != Event.NOT_STORED && position < next) {
        report(Breach.READ_OUT_OF_ORDER, delivery, () -> "after a later record of its key");
      } else if (position > next
          && run.precedes(delivery.polledNanos(), passableNanos[position - 1])) {
        report(Breach.SKIPPED, delivery, () -> "past a record that no commit had covered");
      }
      next = Math.max(next, position + 1);
    }
  }

  /** For each position, from when the committed cursor may have been beyond it. */
  private long[] passableNanos() {
    long[] passable = new long[key.log.size()];
    Arrays.fill(passable, Waits.NEVER);
    for (Delivery delivery : deliveries) {
      int position = delivery.event().position;
      if (position != Event.NOT_STORED) {
        passable[position] = Math.min(passable[position], delivery.cover().triedNanos());
      }
    }
    for (int position = 1; position < passable.length; position++) {
      passable[position] = Math.max(passable[position], passable[position - 1]);
    }
    return passable;
  }

  /**
   * Only one life may commit a record, and no successor gets it after that. A predecessor may: one
   * that was frozen still hands over what it had buffered, but is then refused its commit.
   */
  private void checkNothingCommittedComesAgain() {
    @Nullable Delivery[] firstCommitted = new Delivery[key.events.size()];
    for (Delivery delivery : deliveries) {
      Delivery first = firstCommitted[delivery.event().index];
      if (delivery.cover().succeededNanos()
          < (first == null ? Waits.NEVER : first.cover().succeededNanos())) {
        firstCommitted[delivery.event().index] = delivery;
      }
    }
    for (Delivery delivery : deliveries) {
      Delivery first = firstCommitted[delivery.event().index];
      if (first == null || first.isOfSameLife(delivery)) {
        continue;
      }
      if (delivery.cover().succeededNanos() != Waits.NEVER) {
        report(Breach.TWO_HOLDERS, delivery, () -> "which committed it, as did " + first.holder());
      }
      if (!delivery.isOfEarlierOwnerThan(first)
          && run.precedes(first.cover().succeededNanos(), delivery.polledNanos())) {
        report(Breach.REPLAYED, delivery, () -> "after " + first.holder() + " had committed it");
      }
    }
  }

  private void report(Breach kind, Delivery delivery, Supplier<String> why) {
    breaches.add(kind, () -> delivery.event() + " reached " + delivery.holder() + ", " + why.get());
  }
}
