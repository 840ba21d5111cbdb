package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.checker.rules.CommitCoverage;
import dev.keel.lab.checker.rules.ObservedDelivery;
import java.util.Comparator;
import java.util.Locale;

/** One delivery of an event to a member. */
record EventDelivery(
    ScheduledEvent fate,
    int member,
    int life,
    long ordinal,
    long generation,
    long polledNanos,
    long heldNanos,
    CommitCoverage.Cover cover)
    implements ObservedDelivery {
  /** Life by life, each in the order of its reading. */
  static final Comparator<EventDelivery> AS_READ =
      (a, b) ->
          a.member != b.member
              ? Integer.compare(a.member, b.member)
              : Long.compare(a.ordinal, b.ordinal);

  @Override
  public String holder() {
    return String.format(
        Locale.ROOT,
        "member %d (life %d, generation %d, at %.3f s)",
        member,
        life,
        generation,
        polledNanos / 1e9);
  }
}
