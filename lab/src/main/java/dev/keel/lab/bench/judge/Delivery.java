package dev.keel.lab.bench.judge;

import java.util.Comparator;
import java.util.Locale;

/** An event in the hands of a member. */
record Delivery(
    Event event,
    int member,
    int life,
    long ordinal,
    long generation,
    long polledNanos,
    long heldNanos,
    Commits.Cover cover) {
  /** Life by life, each in the order of its reading. */
  static final Comparator<Delivery> AS_READ =
      (a, b) ->
          a.member != b.member
              ? Integer.compare(a.member, b.member)
              : Long.compare(a.ordinal, b.ordinal);

  boolean isOfSameLife(Delivery other) {
    return member == other.member && life == other.life;
  }

  /** Whether it was served under an earlier ownership, whenever it may have been handed over. */
  boolean isOfEarlierOwnerThan(Delivery other) {
    return member == other.member ? life < other.life : generation < other.generation;
  }

  String holder() {
    return String.format(
        Locale.ROOT,
        "member %d (life %d, generation %d, at %.3f s)",
        member,
        life,
        generation,
        polledNanos / 1e9);
  }
}
