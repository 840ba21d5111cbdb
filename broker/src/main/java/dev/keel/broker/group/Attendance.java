package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.wire.Notice;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who has been heard from lately. None of this is replicated: a new leader starts everyone's
 * timeout afresh. Time is counted in the leader's own ticks, so its own pause expires nobody.
 */
final class Attendance {
  static final Duration TICK = Duration.ofMillis(250);

  private static final long TIMEOUT_TICKS = Member.TIMEOUT.dividedBy(TICK);

  /** When and how a member was last heard. */
  private record Heard(long tick, Consumer<Notice> reply) {}

  // Both are in order of time, so finding who is overdue costs nothing for those who are not.
  private final SequencedMap<Seat, Heard> heard = new LinkedHashMap<>();
  private final SequencedMap<Seat, Long> askedToRelease = new LinkedHashMap<>();
  private long now;

  /** Notes a sign of life, if this is a member. {@code reply} reaches its client. */
  void hear(Seat seat, Consumer<Notice> reply) {
    if (heard.containsKey(seat)) {
      heard.putLast(seat, new Heard(now, reply));
    }
  }

  /**
   * Takes in a group that is new to this leader or has a new generation, and nudges its members.
   */
  void update(Group group) {
    for (Member member : group.members()) {
      Seat seat = new Seat(group.name(), member.id());
      heard
          .computeIfAbsent(seat, unused -> new Heard(now, notice -> {}))
          .reply()
          .accept(new Notice.Nudge(seat, null));
      if (member.isRevoking()) {
        askedToRelease.putIfAbsent(seat, now);
      } else {
        askedToRelease.remove(seat);
      }
    }
  }

  void nudgeAll(@Nullable LeaderHint successor) {
    heard.forEach((seat, last) -> last.reply().accept(new Notice.Nudge(seat, successor)));
  }

  void released(Seat seat) {
    askedToRelease.remove(seat);
  }

  void forget(Seat seat) {
    heard.remove(seat);
    askedToRelease.remove(seat);
  }

  /** Moves time on, and gives those who have been silent, or slow to release, for too long. */
  List<Seat> tick() {
    now++;
    Stream<Seat> silent =
        heard.entrySet().stream()
            .takeWhile(entry -> isOverdue(entry.getValue().tick()))
            .map(Map.Entry::getKey);
    Stream<Seat> slow =
        askedToRelease.entrySet().stream()
            .takeWhile(entry -> isOverdue(entry.getValue()))
            .map(Map.Entry::getKey);
    return Stream.concat(silent, slow).distinct().toList();
  }

  private boolean isOverdue(long since) {
    return now - since > TIMEOUT_TICKS;
  }
}
