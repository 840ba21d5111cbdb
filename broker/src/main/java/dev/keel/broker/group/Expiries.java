package dev.keel.broker.group;

import dev.keel.broker.group.state.GroupChange;
import dev.keel.protocol.group.Seat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Removes the members that have been silent, or slow to release, for a whole timeout. */
final class Expiries {
  private final Attendance attendance;
  private final Revocations revocations;
  private final Rebalances rebalances;
  private final Set<Seat> expiring = new HashSet<>();

  Expiries(Attendance attendance, Revocations revocations, Rebalances rebalances) {
    this.attendance = attendance;
    this.revocations = revocations;
    this.rebalances = rebalances;
  }

  /** A tick's expiries share a generation, and wait for no other change. */
  void tick() {
    List<Seat> overdue =
        attendance.tick(revocations::isUnderWay).stream().filter(expiring::add).toList();
    for (Seat seat : overdue) {
      rebalances.add(
          seat.group(), new GroupChange.Remove(seat.member()), result -> expiring.remove(seat));
    }
    overdue.forEach(seat -> rebalances.propose(seat.group()));
  }
}
