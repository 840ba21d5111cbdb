package dev.keel.raft.fuzz;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftEntryPayload.MembershipChange;
import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftQuorum;
import dev.keel.raft.core.RaftQuorum.Weight;
import dev.keel.raft.core.StoredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;

/**
 * Changes members as Keel does: through joint configurations, between sets of three or five voters
 * of which no zone has a majority. It waits for nobody to catch up or answer. A member whose
 * removal is committed soon deletes its log, and its disk may join again.
 */
final class Mover {
  private static final int MOST_LEARNERS = 2;
  private static final int TRIES = 10;

  private record Slot(long index, long term) {}

  private final Group group;
  private final Map<Slot, List<ReplicaIncarnation>> removals = new HashMap<>();
  private final List<ReplicaIncarnation> removed = new ArrayList<>();
  private final Queue<Member> freed = new ArrayDeque<>();
  private RaftConfiguration committed = RaftConfiguration.UNKNOWN;
  private long committedInTerm;

  Mover(Group group) {
    this.group = group;
  }

  boolean isRemoved(ReplicaIncarnation replica) {
    return removed.contains(replica);
  }

  /** Whether an accepted loss has brought removed voters back, and the others are no majority. */
  boolean needsRemovedVoters() {
    return group.mix.acceptsLoss()
        && committed.voters().stream().anyMatch(this::isRemoved)
        && !RaftQuorum.isMet(
            committed, voter -> group.member(voter).isGone() ? Weight.SILENT : Weight.ADMITTED);
  }

  void takeStep(RaftNode leader) {
    if (!leader.isEstablished() || leader.isTransferring() || leader.isChangingMembers()) {
      return;
    }
    RaftConfiguration now = leader.configuration();
    if (now.isJoint()) {
      propose(leader, group.random.nextInt(4) == 0 ? now.undone() : now.finished());
    } else if (now.learners().size() <= group.random.nextInt(MOST_LEARNERS)) {
      recruit(now).ifPresent(learner -> propose(leader, now.withLearner(learner)));
    } else if (group.random.nextInt(8) == 0) {
      propose(leader, now.withoutLearner(group.pick(now.learners())));
    } else {
      enterJoint(leader, now);
    }
  }

  void onCommitted(LogEntry entry) {
    if (entry.payload() instanceof MembershipChange change
        && (entry.term() == committedInTerm
            ? entry.index() > committed.index()
            : entry.term() > committedInTerm)) {
      committed = change.after();
      committedInTerm = entry.term();
    }
    List<ReplicaIncarnation> leaving = removals.remove(new Slot(entry.index(), entry.term()));
    if (leaving != null) {
      removed.addAll(leaving);
      leaving.forEach(
          id -> group.agenda.after(group.random.nextInt(3_000), () -> deleteLog(group.member(id))));
    }
  }

  private void deleteLog(Member member) {
    group.referee.reach(RareCase.MEMBER_REMOVED);
    if (!member.isGone()) {
      member.destroy();
      freed.add(member);
    }
  }

  private void propose(RaftNode leader, RaftConfiguration next) {
    List<ReplicaIncarnation> leaving =
        leader.configuration().all().filter(id -> next.on(id.disk()).isEmpty()).toList();
    if (leaving.contains(leader.leader())) {
      leader.transferTo(group.pick(next.voters()));
      return;
    }
    leader.reconfigure(next);
    removals.put(new Slot(leader.lastIndex(), leader.term()), leaving);
  }

  /** A member whose entry was dropped is proposed again before any other is made. */
  private Optional<ReplicaIncarnation> recruit(RaftConfiguration now) {
    return group.members().stream()
        .map(member -> member.id)
        .filter(id -> !isRemoved(id) && now.all().noneMatch(id::equals))
        .findFirst()
        .or(() -> Optional.of(newMember().id))
        .filter(id -> now.on(id.disk()).isEmpty());
  }

  private Member newMember() {
    int number = group.membersEver() + 1;
    StoredLog empty = StoredLog.empty(RaftConfiguration.UNKNOWN);
    if (freed.isEmpty() || group.random.nextBoolean()) {
      return group.add(new ReplicaIncarnation(new DiskId(number), number), Tenure.FIRST, empty);
    }
    group.referee.reach(RareCase.DISK_JOINED_AGAIN);
    Member former = freed.remove();
    return group.add(new ReplicaIncarnation(former.id.disk(), number), former.tenure(), empty);
  }

  /** An accepted loss may bring back a removed learner. Its move has ended, so it never joins. */
  private void enterJoint(RaftNode leader, RaftConfiguration now) {
    for (int tried = 0; tried < TRIES; tried++) {
      List<ReplicaIncarnation> joining =
          upToTwo(now.learners().stream().filter(id -> !isRemoved(id)).toList());
      List<ReplicaIncarnation> leaving = upToTwo(now.voters());
      List<ReplicaIncarnation> voters = new ArrayList<>(now.voters());
      voters.addAll(joining);
      voters.removeAll(leaving);
      if (!voters.equals(now.voters()) && outlivesAnyZone(voters)) {
        propose(leader, now.joint(joining, leaving));
        return;
      }
    }
  }

  private List<ReplicaIncarnation> upToTwo(List<ReplicaIncarnation> choices) {
    List<ReplicaIncarnation> shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, group.random);
    return shuffled.stream().limit(group.random.nextInt(3)).toList();
  }

  private static boolean outlivesAnyZone(List<ReplicaIncarnation> voters) {
    return (voters.size() == 3 || voters.size() == 5)
        && voters.stream()
            .collect(Collectors.groupingBy(Member::zoneOf, Collectors.counting()))
            .values()
            .stream()
            .allMatch(inZone -> 2 * inZone < voters.size());
  }
}
