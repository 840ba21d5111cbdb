package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Done;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.util.function.BooleanSupplier;

/** Proposes group commands, and updates the {@link SessionTimeouts} with those that are applied. */
final class GroupCommandProposer {
  private final Leadership<GroupCommand, Done> leadership;
  private final GroupStateMachine groups;
  private final SessionTimeouts sessionTimeouts;
  private final BooleanSupplier inMinority;
  private boolean settingBudget;

  GroupCommandProposer(
      Leadership<GroupCommand, Done> leadership,
      GroupStateMachine groups,
      SessionTimeouts sessionTimeouts,
      BooleanSupplier inMinority) {
    this.leadership = leadership;
    this.groups = groups;
    this.sessionTimeouts = sessionTimeouts;
    this.inMinority = inMinority;
  }

  void propose(GroupCommand command, Callback<Done> done) {
    if (inMinority.getAsBoolean()) {
      done.fail(Failure.MINORITY);
      return;
    }
    leadership.propose(
        command,
        done.delegateFailure(
            applied -> {
              updateSessions(command);
              done.ok(applied);
            }));
  }

  /** Proposes the budget, unless the vnode has it already or one is on its way. */
  void setBudget(long bytes) {
    if (!settingBudget && bytes != groups.budgetBytes()) {
      settingBudget = true;
      propose(new GroupCommand.SetBudget(bytes), result -> settingBudget = false);
    }
  }

  private void updateSessions(GroupCommand applied) {
    if (applied instanceof GroupCommand.CommitCursor commit && commit.release()) {
      sessionTimeouts.released(new MemberRef(commit.group(), commit.member()));
    } else if (applied instanceof GroupCommand.Rebalance(var name, var changes)) {
      for (GroupChange change : changes) {
        if (change instanceof GroupChange.Remove(var member)) {
          sessionTimeouts.forget(new MemberRef(name, member));
        }
      }
      if (groups.find(name) instanceof Result.Ok<Group>(var group)) {
        sessionTimeouts.update(group);
      }
    }
  }
}
