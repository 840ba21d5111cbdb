package dev.keel.broker.group;

import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.Groups;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps long silences on record, so that the next leader goes on counting where this one stopped.
 * Otherwise each change of leader would give a dead member its whole timeout again, and its keys
 * would wait.
 */
final class Silences {
  /**
   * What is worth recording, in ticks. The shortest is a missed heartbeat, and the longest leaves a
   * member the time to find a new leader.
   */
  private static final List<Integer> STEPS = List.of(28, 20, 12);

  private final Groups groups;
  private final Attendance attendance;
  private final GroupWriter writer;
  private final Set<Seat> recording = new HashSet<>();

  Silences(Groups groups, Attendance attendance, GroupWriter writer) {
    this.groups = groups;
    this.attendance = attendance;
    this.writer = writer;
  }

  /** Brings the record up to date, for those that have gone silent and those that are back. */
  void review() {
    List<Seat> seats = new ArrayList<>(groups.silences().keySet());
    seats.addAll(attendance.silentFor(STEPS.getLast()));
    for (Seat seat : seats) {
      long ticks = attendance.silenceOf(seat);
      int step = STEPS.stream().filter(each -> each <= ticks).findFirst().orElse(0);
      if (step != groups.silences().getOrDefault(seat, 0) && recording.add(seat)) {
        writer.write(
            new GroupCommand.NoteSilence(seat.group(), seat.member(), step),
            result -> recording.remove(seat));
      }
    }
  }

  /**
   * Goes on with a member's request once no silence of its is on record. An answer promises it a
   * whole timeout, under this leader or the next.
   */
  void strikeOff(Seat seat, Callback<?> request, Runnable next) {
    if (groups.silences().containsKey(seat) || recording.contains(seat)) {
      writer.write(
          new GroupCommand.NoteSilence(seat.group(), seat.member(), 0),
          Callback.of(
              struck -> next.run(), failure -> request.fail(failure.withOutcome(Outcome.REFUSED))));
    } else {
      next.run();
    }
  }
}
