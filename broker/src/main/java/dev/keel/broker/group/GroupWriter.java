package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.Groups;
import dev.keel.broker.raft.Leadership;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.util.function.BooleanSupplier;

/** Proposes changes to groups, and keeps the attendance in step with those that are applied. */
final class GroupWriter {
  private final Leadership<GroupCommand, Done> leadership;
  private final Groups groups;
  private final Attendance attendance;
  private final BooleanSupplier inMinority;

  GroupWriter(
      Leadership<GroupCommand, Done> leadership,
      Groups groups,
      Attendance attendance,
      BooleanSupplier inMinority) {
    this.leadership = leadership;
    this.groups = groups;
    this.attendance = attendance;
    this.inMinority = inMinority;
  }

  void write(GroupCommand command, Callback<Done> done) {
    if (inMinority.getAsBoolean()) {
      done.fail(Failure.MINORITY);
      return;
    }
    leadership.propose(
        command,
        done.after(
            applied -> {
              note(command);
              done.ok(applied);
            }));
  }

  private void note(GroupCommand applied) {
    if (applied instanceof GroupCommand.Advance commit && commit.release()) {
      attendance.released(new Seat(commit.group(), commit.member()));
    } else if (applied instanceof GroupCommand.Rebalance(var name, var changes)) {
      for (GroupChange change : changes) {
        if (change instanceof GroupChange.Remove(var member)) {
          attendance.forget(new Seat(name, member));
        }
      }
      if (groups.find(name) instanceof Result.Ok<Group>(var group)) {
        attendance.update(group);
      }
    }
  }
}
