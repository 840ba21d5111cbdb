package dev.keel.broker.group;

import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.MissedHeartbeatRecord;
import dev.keel.broker.group.state.MissedHeartbeatTable;
import dev.keel.protocol.group.MemberRef;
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
   * Goes on with a member's request once no silence of its is on record. An answer promises it a
   * whole timeout, under this leader or the next.
   */
  void clearMissedHeartbeats(MemberRef memberRef, Callback<?> request, Runnable next) {
    if (table.lastHeard().containsKey(memberRef) || recording.contains(memberRef)) {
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
