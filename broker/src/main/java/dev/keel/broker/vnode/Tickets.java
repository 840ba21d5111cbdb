package dev.keel.broker.vnode;

import dev.keel.broker.group.Renewal;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The heartbeats that clients may repeat through their lookouts. A ticket is good once, and only
 * briefly. So a lookout that was paused, and passes on an old one, cannot keep a dead member alive.
 */
final class Tickets {
  private static final long GOOD_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int MOST_MEMBERS = 1_000_000;

  private record Kept(List<Renewal> members, long sinceNanos) {}

  private final Loop loop;
  private final SequencedMap<Long, Kept> oldestFirst = new LinkedHashMap<>();
  private int members;

  Tickets(Loop loop) {
    this.loop = loop;
  }

  void keep(long ticket, List<Renewal> renewals) {
    dropTheOld();
    if (ticket != Heartbeat.NO_TICKET
        && !renewals.isEmpty()
        && members < MOST_MEMBERS
        && oldestFirst.putIfAbsent(ticket, new Kept(renewals, loop.nanoTime())) == null) {
      members += renewals.size();
    }
  }

  /** Says whether all is well with the ticket's members. If so, the next number stands for them. */
  boolean renew(long ticket) {
    dropTheOld();
    Kept kept = oldestFirst.remove(ticket);
    if (kept == null) {
      return false;
    }
    members -= kept.members().size();
    boolean upToDate = true;
    for (Renewal member : kept.members()) {
      upToDate &= member.renew();
    }
    if (upToDate) {
      keep(ticket + 1, kept.members());
    }
    return upToDate;
  }

  private void dropTheOld() {
    long now = loop.nanoTime();
    while (!oldestFirst.isEmpty()
        && now - oldestFirst.firstEntry().getValue().sinceNanos() > GOOD_NANOS) {
      members -= oldestFirst.pollFirstEntry().getValue().members().size();
    }
  }
}
