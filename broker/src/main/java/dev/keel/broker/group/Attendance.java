package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.Groups;
import dev.keel.broker.group.state.SilenceNote;
import dev.keel.broker.group.state.SilenceTable;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.runtime.Loop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who has been heard from lately. A new leader goes on from the {@link SilenceTable}. Time is
 * counted in the leader's own ticks, so its own pause expires nobody.
 */
final class Attendance {
  private static final long GONE = Long.MIN_VALUE;

  /** A member's entry. Hearing from it writes no reference, which the collector would follow. */
  private static final class Entry {
    Consumer<Notice> reply = notice -> {};
    long generation;
    long heardTick;
    long committedNanos;
    long knownTick;
    boolean sentHeartbeat;
  }

  private final Loop loop;
  private final SilenceTable table;
  private final Map<Seat, Entry> entries = new LinkedHashMap<>();

  /** For how many ticks each has been able to release, and has not. */
  private final Map<Seat, Integer> askedToRelease = new LinkedHashMap<>();

  private final long firstTick;
  private long graceTicks = SessionTicks.GRACE_AFTER_FAILURE;
  private long now;

  Attendance(Loop loop, Groups groups) {
    this.loop = loop;
    this.table = groups.silences();
    this.firstTick = table.tick();
    this.now = firstTick;
    groups.all().forEach(this::update);
    entries.forEach(
        (seat, entry) -> {
          long assumed = table.isPeriodic(seat) ? SessionTicks.ASSUMED_SILENCE : 0;
          entry.heardTick = table.lastHeard().getOrDefault(seat, now - assumed);
        });
  }

  void afterHandover() {
    graceTicks = SessionTicks.GRACE_AFTER_HANDOVER;
  }

  long now() {
    return now;
  }

  /** Notes a sign of life, if this is a member. {@code reply} reaches its client. */
  void hear(Seat seat, Consumer<Notice> reply) {
    heard(seat, reply);
  }

  /** The same, and gives null unless it is a member that seems to be up to date. */
  @Nullable Renewal hear(Heartbeat.Beat beat, Consumer<Notice> reply) {
    Entry entry = heard(beat.seat(), reply);
    if (entry == null) {
      return null;
    }
    entry.sentHeartbeat = true;
    long generation = beat.generation().value();
    return entry.generation == generation ? () -> hearAgain(entry, generation) : null;
  }

  /** The same, and gives the nanoseconds since its last commit, or since it became known here. */
  long hearCommit(Seat seat, Consumer<Notice> reply) {
    Entry entry = heard(seat, reply);
    if (entry == null) {
      return 0;
    }
    long last = entry.committedNanos;
    entry.committedNanos = loop.nanoTime();
    return entry.committedNanos - last;
  }

  boolean isAskedToRelease(Seat seat) {
    return askedToRelease.containsKey(seat);
  }

  /**
   * Takes in a group that is new to this leader or has a new generation, and nudges its members.
   */
  void update(Group group) {
    for (Member member : group.members()) {
      Seat seat = new Seat(group.name(), member.id());
      Entry entry = entries.computeIfAbsent(seat, unused -> newcomer());
      entry.generation = group.generation().value();
      entry.reply.accept(new Notice.Nudge(seat, null));
      if (member.isRevoking() && !group.released().contains(member.id())) {
        askedToRelease.putIfAbsent(seat, 0);
      } else {
        askedToRelease.remove(seat);
      }
    }
  }

  void resign(@Nullable LeaderHint successor) {
    entries.forEach(
        (seat, entry) -> {
          entry.generation = GONE;
          entry.reply.accept(new Notice.Nudge(seat, successor));
        });
  }

  void released(Seat seat) {
    askedToRelease.remove(seat);
  }

  void forget(Seat seat) {
    Entry entry = entries.remove(seat);
    if (entry != null) {
      entry.generation = GONE;
    }
    askedToRelease.remove(seat);
  }

  /**
   * Moves time on, and gives those who have been silent, or slow to release, for too long.
   *
   * @param takesNoCommits the groups whose members could not release now if they tried
   */
  Set<Seat> tick(Predicate<GroupName> takesNoCommits) {
    now++;
    Set<Seat> overdue = new LinkedHashSet<>();
    if (now - firstTick >= graceTicks) {
      entries.forEach(
          (seat, entry) -> {
            if (now - entry.heardTick > SessionTicks.TIMEOUT) {
              overdue.add(seat);
            }
          });
    }
    askedToRelease.replaceAll(
        (seat, ticks) -> takesNoCommits.test(seat.group()) ? ticks : ticks + 1);
    askedToRelease.forEach(
        (seat, ticks) -> {
          if (ticks > SessionTicks.TIMEOUT) {
            overdue.add(seat);
          }
        });
    return overdue;
  }

  /** Gives what the table lacks, with one note at most for each member. */
  void forEachChange(Consumer<SilenceNote.OfMember> out) {
    entries.forEach(
        (seat, entry) -> {
          Long recorded = table.lastHeard().get(seat);
          boolean periodic = table.isPeriodic(seat);
          if (recorded != null) {
            if (recorded != entry.heardTick) {
              out.accept(new SilenceNote.Heard(seat));
            }
          } else if (isLate(entry, periodic)) {
            out.accept(new SilenceNote.Silent(seat, entry.heardTick));
          } else if (!periodic && entry.sentHeartbeat && hasSettled(entry)) {
            out.accept(new SilenceNote.Periodic(seat));
          }
        });
  }

  /** The library's members first have a period in which to find a new leader, or all would be. */
  private boolean isLate(Entry entry, boolean periodic) {
    return periodic
        ? now - Math.max(entry.heardTick, firstTick) >= SessionTicks.MISSED_HEARTBEAT
        : now - entry.heardTick >= SessionTicks.UNRECORDED;
  }

  /** A join promises a whole timeout, so no silence may be assumed to have begun before it. */
  private boolean hasSettled(Entry entry) {
    return now - entry.knownTick > SessionTicks.ASSUMED_SILENCE;
  }

  private @Nullable Entry heard(Seat seat, Consumer<Notice> reply) {
    Entry entry = entries.get(seat);
    if (entry != null) {
      entry.heardTick = now;
      if (!reply.equals(entry.reply)) {
        entry.reply = reply;
      }
    }
    return entry;
  }

  private boolean hearAgain(Entry entry, long generation) {
    entry.heardTick = now;
    return entry.generation == generation;
  }

  private Entry newcomer() {
    Entry entry = new Entry();
    entry.knownTick = now;
    entry.heardTick = now;
    entry.committedNanos = loop.nanoTime();
    return entry;
  }
}
