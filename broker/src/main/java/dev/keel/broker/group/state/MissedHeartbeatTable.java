package dev.keel.broker.group.state;

import dev.keel.protocol.group.MemberRef;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The replicated part of members' session timeouts, from which a coordinator's successor continues.
 * Time is the coordinators' count of ticks, so it includes no clock error and no time without a
 * leader.
 */
public final class MissedHeartbeatTable {
  private final Map<MemberRef, Long> lastHeard = new LinkedHashMap<>();
  private final Set<MemberRef> periodic = new LinkedHashSet<>();
  private long tick;

  /** The count as last recorded. It is kept up to date only while some member is overdue. */
  public long tick() {
    return tick;
  }

  /** The members that are overdue, and the tick of each one's last keepalive. */
  public Map<MemberRef, Long> lastHeard() {
    return Collections.unmodifiableMap(lastHeard);
  }

  /** Whether the client library sends this member's heartbeats, on its fixed period. */
  public boolean isPeriodic(MemberRef memberRef) {
    return periodic.contains(memberRef);
  }

  void apply(MissedHeartbeatRecord change) {
    switch (change) {
      case MissedHeartbeatRecord.Tick(var count) -> tick = count;
      case MissedHeartbeatRecord.Overdue(var memberRef, var heardTick) ->
          lastHeard.put(memberRef, heardTick);
      case MissedHeartbeatRecord.Heard(var memberRef) -> lastHeard.remove(memberRef);
      case MissedHeartbeatRecord.Periodic(var memberRef) -> periodic.add(memberRef);
    }
  }

  void forget(MemberRef memberRef) {
    lastHeard.remove(memberRef);
    periodic.remove(memberRef);
  }

  void save(Consumer<MissedHeartbeatRecord> out) {
    out.accept(new MissedHeartbeatRecord.Tick(tick));
    lastHeard.forEach(
        (memberRef, heardTick) ->
            out.accept(new MissedHeartbeatRecord.Overdue(memberRef, heardTick)));
    periodic.forEach(memberRef -> out.accept(new MissedHeartbeatRecord.Periodic(memberRef)));
  }
}
