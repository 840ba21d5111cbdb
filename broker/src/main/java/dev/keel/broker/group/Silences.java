package dev.keel.broker.group;

import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.SilenceNote;
import dev.keel.broker.group.state.SilenceTable;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replicates the silences of members that are overdue, so that the next leader goes on counting
 * where this one stopped. Otherwise each change of leader would give a dead member its whole
 * timeout again. A member that is heard on time costs the log nothing.
 */
final class Silences {
  private final SilenceTable table;
  private final Attendance attendance;
  private final GroupWriter writer;
  private final Set<Seat> recording = new HashSet<>();

  Silences(SilenceTable table, Attendance attendance, GroupWriter writer) {
    this.table = table;
    this.attendance = attendance;
    this.writer = writer;
  }

  /** Brings the table up to date. Call it at each tick. */
  void review() {
    List<SilenceNote.OfMember> notes = new ArrayList<>();
    attendance.forEachChange(notes::add);
    if (!table.lastHeard().isEmpty()
        || notes.stream().anyMatch(note -> note instanceof SilenceNote.Silent)) {
      write(new SilenceNote.Tick(attendance.now()), Callback.ignore());
    }
    for (SilenceNote.OfMember note : notes) {
      if (recording.add(note.seat())) {
        write(note, result -> recording.remove(note.seat()));
      }
    }
  }

  /**
   * Goes on with a member's request once no silence of its is on record. An answer promises it a
   * whole timeout, under this leader or the next.
   */
  void strikeOff(Seat seat, Callback<?> request, Runnable next) {
    if (table.lastHeard().containsKey(seat) || recording.contains(seat)) {
      write(
          new SilenceNote.Heard(seat),
          Callback.of(
              struck -> next.run(), failure -> request.fail(failure.withOutcome(Outcome.REFUSED))));
    } else {
      next.run();
    }
  }

  private void write(SilenceNote note, Callback<Done> done) {
    writer.write(new GroupCommand.NoteSilence(note), done);
  }
}
