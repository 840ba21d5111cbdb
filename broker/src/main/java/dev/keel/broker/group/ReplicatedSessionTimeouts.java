package dev.keel.broker.group;

import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.MissedHeartbeatRecord;
import dev.keel.broker.group.state.MissedHeartbeatTable;
import dev.keel.common.Done;
import dev.keel.common.Outcome;
import dev.keel.protocol.Mark;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replicates the missed heartbeats of overdue members, so that the next leader continues their
 * session timeouts. Otherwise each change of leader would give a dead member its whole timeout
 * again. A member whose heartbeats are on time costs the Raft log nothing.
 */
final class ReplicatedSessionTimeouts {
  private final MissedHeartbeatTable table;
  private final SessionTimeouts sessionTimeouts;
  private final GroupCommandProposer proposer;
  private final Set<MemberRef> recording = new HashSet<>();

  ReplicatedSessionTimeouts(
      MissedHeartbeatTable table, SessionTimeouts sessionTimeouts, GroupCommandProposer proposer) {
    this.table = table;
    this.sessionTimeouts = sessionTimeouts;
    this.proposer = proposer;
  }

  /** Brings the table up to date. Call it at each tick. */
  void replicateChanges() {
    List<MissedHeartbeatRecord.OfMember> changes = new ArrayList<>();
    sessionTimeouts.forEachChange(changes::add);
    if (!table.lastHeard().isEmpty()
        || changes.stream().anyMatch(change -> change instanceof MissedHeartbeatRecord.Overdue)) {
      propose(new MissedHeartbeatRecord.Tick(sessionTimeouts.now()), Callback.ignore());
    }
    for (MissedHeartbeatRecord.OfMember change : changes) {
      if (recording.add(change.memberRef())) {
        propose(change, result -> recording.remove(change.memberRef()));
      }
    }
  }

  /**
   * Runs {@code next} once the table has no missed heartbeat for the member. A reply promises the
   * member a whole session timeout, under this leader or the next.
   */
  void clearMissedHeartbeats(MemberRef memberRef, Callback<?> request, Runnable next) {
    if (table.lastHeard().containsKey(memberRef) || recording.contains(memberRef)) {
      Mark.MEMBER_ENDS_A_RECORDED_SILENCE.reach();
      propose(
          new MissedHeartbeatRecord.Heard(memberRef),
          Callback.of(
              cleared -> next.run(),
              failure -> request.fail(failure.withOutcome(Outcome.REFUSED))));
    } else {
      next.run();
    }
  }

  private void propose(MissedHeartbeatRecord change, Callback<Done> done) {
    proposer.propose(new GroupCommand.RecordMissedHeartbeat(change), done);
  }
}
