package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.Groups;
import dev.keel.broker.raft.Leadership;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Proposes changes to groups, and keeps the attendance in step with those that are applied. */
final class GroupWriter {
  private final Leadership<GroupCommand, Done> leadership;
  private final Groups groups;
  private final Attendance attendance;
  private final BooleanSupplier inMinority;
  private final Set<Seat> expiring = new HashSet<>();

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

  /** Time in a minority does not count against members, who may well be on the other side. */
  void expireOverdue() {
    if (inMinority.getAsBoolean()) {
      return;
    }
    for (Seat seat : attendance.tick()) {
      if (expiring.add(seat)) {
        write(
            new GroupCommand.Remove(seat.group(), seat.member()), result -> expiring.remove(seat));
      }
    }
  }

  private void note(GroupCommand applied) {
    switch (applied) {
      case GroupCommand.Advance commit when !commit.release() -> {
        return;
      }
      case GroupCommand.NoteSilence silence -> {
        return;
      }
      case GroupCommand.Advance release ->
          attendance.released(new Seat(release.group(), release.member()));
      case GroupCommand.Remove remove ->
          attendance.forget(new Seat(remove.group(), remove.member()));
      default -> {}
    }
    if (groups.find(applied.group()) instanceof Result.Ok<Group>(var group)) {
      attendance.update(group);
    }
  }
}
