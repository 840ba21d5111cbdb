package dev.keel.broker.group.state;

import dev.keel.protocol.group.Seat;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What a coordinator's successor needs in order to go on with the members' session timeouts. Time
 * is the coordinators' count of ticks, so no clock's error and no time without a leader is in it.
 */
public final class SilenceTable {
  private final Map<Seat, Long> lastHeard = new LinkedHashMap<>();
  private final Set<Seat> periodic = new LinkedHashSet<>();
  private long tick;

  /** The count as last recorded. It is kept up to date only while some member is silent. */
  public long tick() {
    return tick;
  }

  /** The members that are overdue, and the tick at which each was last heard. */
  public Map<Seat, Long> lastHeard() {
    return Collections.unmodifiableMap(lastHeard);
  }

  /** Whether the client library sends this member's heartbeats, on its fixed period. */
  public boolean isPeriodic(Seat seat) {
    return periodic.contains(seat);
  }

  void apply(SilenceNote note) {
    switch (note) {
      case SilenceNote.Tick(var count) -> tick = count;
      case SilenceNote.Silent(var seat, var heardTick) -> lastHeard.put(seat, heardTick);
      case SilenceNote.Heard(var seat) -> lastHeard.remove(seat);
      case SilenceNote.Periodic(var seat) -> periodic.add(seat);
    }
  }

  void forget(Seat seat) {
    lastHeard.remove(seat);
    periodic.remove(seat);
  }

  void save(Consumer<SilenceNote> out) {
    out.accept(new SilenceNote.Tick(tick));
    lastHeard.forEach((seat, heardTick) -> out.accept(new SilenceNote.Silent(seat, heardTick)));
    periodic.forEach(seat -> out.accept(new SilenceNote.Periodic(seat)));
  }
}
