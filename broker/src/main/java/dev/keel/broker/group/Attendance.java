package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who has been heard from lately. A new leader starts everyone's timeout afresh, but for the {@link
 * Silences} on record. Time is counted in the leader's own ticks, so its own pause expires nobody.
 */
final class Attendance {
  static final Duration TICK = Duration.ofMillis(250);

  private static final long TIMEOUT_TICKS = Member.TIMEOUT.dividedBy(TICK);
  private static final long GONE = Long.MIN_VALUE;

  /** A member's entry. Hearing from it writes no reference, which the collector would follow. */
  private static final class Entry {
    Consumer<Notice> reply = notice -> {};
    long generation;
    long heardTick;
    long committedNanos;
  }

  private final Loop loop;
  private final Map<Seat, Entry> entries = new LinkedHashMap<>();

  /** For how many ticks each has been able to release, and has not. */
  private final Map<Seat, Integer> askedToRelease = new LinkedHashMap<>();

  private long now;

  /** Nobody was last heard before this, so most ticks need look at nobody. */
  private long earliestHeard;

  Attendance(Loop loop, Map<Seat, Integer> silences) {
    this.loop = loop;
    silences.forEach(
        (seat, ticks) -> {
          entries.computeIfAbsent(seat, unused -> newcomer()).heardTick = -ticks;
          earliestHeard = Math.min(earliestHeard, -ticks);
        });
  }

  /** Notes a sign of life, if this is a member. {@code reply} reaches its client. */
  void hear(Seat seat, Consumer<Notice> reply) {
    heard(seat, reply);
  }

  /** The same, and gives null unless it is a member that seems to be up to date. */
  @Nullable Renewal hear(Heartbeat.Beat beat, Consumer<Notice> reply) {
    Entry entry = heard(beat.seat(), reply);
    long generation = beat.generation().value();
    return entry != null && entry.generation == generation
        ? () -> hearAgain(entry, generation)
        : null;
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
    Set<Seat> overdue = new LinkedHashSet<>(silentFor(TIMEOUT_TICKS + 1));
    askedToRelease.replaceAll(
        (seat, ticks) -> takesNoCommits.test(seat.group()) ? ticks : ticks + 1);
    askedToRelease.forEach(
        (seat, ticks) -> {
          if (ticks > TIMEOUT_TICKS) {
            overdue.add(seat);
          }
        });
    return overdue;
  }

  List<Seat> silentFor(long ticks) {
    List<Seat> silent = new ArrayList<>();
    if (now - earliestHeard >= ticks) {
      earliestHeard = now;
      entries.forEach(
          (seat, entry) -> {
            earliestHeard = Math.min(earliestHeard, entry.heardTick);
            if (now - entry.heardTick >= ticks) {
              silent.add(seat);
            }
          });
    }
    return silent;
  }

  long silenceOf(Seat seat) {
    Entry entry = entries.get(seat);
    return entry == null ? 0 : now - entry.heardTick;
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
    entry.heardTick = now;
    entry.committedNanos = loop.nanoTime();
    return entry;
  }
}
