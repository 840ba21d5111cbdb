package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.raft.core.RaftQuorum.Weight;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Leads one term: appends and commits entries, admits tenures, and confirms ReadIndex rounds. */
final class Leader {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long LONGEST_DISK_LAG_MILLIS = 8_000;

  private record Transfer(ReplicaIncarnation target, long untilMillis) {}

  private final ReplicaState replica;
  private final RaftLog log;
  private final Map<ReplicaIncarnation, Progress> followers = new LinkedHashMap<>();
  private final List<ReplicaIncarnation> emptyVoters;
  private final long firstIndexOfTerm;
  private final long firstQuorumCheckMillis;
  private long round;
  private long confirmedRound;
  private long yieldAtMillis = NEVER;
  private @Nullable Transfer transfer;

  Leader(ReplicaState replica, Election.Victory victory) {
    this.replica = replica;
    this.log = replica.log;
    this.emptyVoters = victory.emptyVoters();
    this.firstIndexOfTerm = log.lastIndex() + 1;
    this.firstQuorumCheckMillis =
        replica.now().silenceMillis()
            + victory.roundTripMillis()
            + RaftTimings.LEADER_TIMEOUT_MILLIS;
    trackMembers();
    append(RaftEntryPayload.Commands.NONE);
    admit(replica.self, replica.tenure);
  }

  boolean isEstablished() {
    return replica.commitIndex() >= firstIndexOfTerm;
  }

  long propose(RaftEntryPayload payload) {
    check(transfer == null, "nothing is proposed during a transfer");
    check(
        !(payload instanceof RaftEntryPayload.MembershipChange), "members change by reconfiguring");
    return append(payload);
  }

  /**
   * Neighbouring configurations share a set of voters. A leader logs one only when the last is
   * committed, and so is an entry of its own term, which no holder of a rival configuration has. So
   * any two configurations that can decide anything are neighbours. An admission changes no voter,
   * and needs no such wait.
   */
  void reconfigure(RaftConfiguration next) {
    check(transfer == null, "no member changes during a transfer");
    check(
        isEstablished() && log.configuration().index() <= replica.commitIndex(),
        "members change one committed step at a time");
    check(log.configuration().mayPrecede(next), "voters change through a joint configuration");
    check(next.voters().contains(replica.self), "a leader hands over before it is removed");
    check(
        next.all()
            .allMatch(member -> next.tenureOf(member).equals(log.configuration().tenureOf(member))),
        "a change of members keeps their admissions");
    appendConfiguration(next);
    trackMembers();
    countAnswers();
  }

  long beginReadRound() {
    check(isEstablished(), "a leader reads only once it knows all that is committed");
    followers.values().forEach(Progress::requestAnswer);
    return ++round;
  }

  long round() {
    return round;
  }

  long confirmedRound() {
    return confirmedRound;
  }

  void transferTo(ReplicaIncarnation target) {
    check(replica.otherVoters().contains(target), "leadership goes to another voter");
    transfer = new Transfer(target, replica.now().millis() + RaftTimings.LEADER_TIMEOUT_MILLIS);
    urgeSuccessor();
  }

  boolean isTransferring() {
    return transfer != null;
  }

  /** Takes an answer of this term, which {@code update} passes to its sender's progress. */
  void onAnswer(RaftMessage message, long answeredRound, Consumer<Progress> update) {
    Progress progress = followers.get(message.from());
    if (progress == null || progress.standing().tenure().isAfter(message.standing().tenure())) {
      return;
    }
    check(answeredRound <= round, "a follower answers only a round that has begun");
    progress.onAnswer(message.standing(), answeredRound);
    long matchedBefore = progress.matchIndex();
    update.accept(progress);
    admit(message.from(), message.standing().tenure());
    countAnswers();
    if (progress.matchIndex() > matchedBefore) {
      compareDisks(progress.matchIndex());
      if (transfer != null && transfer.target().equals(message.from())) {
        urgeSuccessor();
      }
    }
  }

  void onFlush() {
    yieldAtMillis = NEVER;
    followers.values().forEach(progress -> compareDisks(progress.matchIndex()));
    countAnswers();
  }

  void onHeartbeatDue() {
    followers.values().forEach(Progress::onHeartbeatDue);
    if (transfer != null && replica.now().millis() >= transfer.untilMillis()) {
      transfer = null;
    }
    urgeSuccessor();
  }

  /** Whether it has lost its quorum, or its disk is so slow that another should lead. */
  boolean shouldStepDown() {
    RaftTime now = replica.now();
    return (now.silenceMillis() >= firstQuorumCheckMillis
            && !isQuorum(true, progress -> !progress.isSilent()))
        || (now.millis() >= yieldAtMillis
            && replica.diskLagMillis() >= RaftTimings.LEADER_TIMEOUT_MILLIS)
        || (replica.diskLagMillis() >= LONGEST_DISK_LAG_MILLIS && silentVotersMayDoBetter());
  }

  /** Whether the others have a quorum without this disk, but only with some that it cannot hear. */
  private boolean silentVotersMayDoBetter() {
    return !isQuorum(false, this::isAhead)
        && isQuorum(false, progress -> isAhead(progress) || progress.isSilent());
  }

  private boolean isAhead(Progress progress) {
    return progress.matchIndex() > replica.writes.flushedIndex();
  }

  void reachable(ReplicaIncarnation peer) {
    Optional.ofNullable(followers.get(peer)).ifPresent(Progress::requestAnswer);
  }

  void send() {
    followers.values().forEach(progress -> progress.send(round));
  }

  long lastUnneededIndex(RaftSnapshot taken) {
    return followers.values().stream()
        .mapToLong(progress -> progress.lastUnneededIndex(taken))
        .min()
        .orElseThrow();
  }

  @Nullable FollowerStatus statusOf(ReplicaIncarnation peer) {
    Progress progress = followers.get(peer);
    return progress == null
        ? null
        : new FollowerStatus(
            progress.matchIndex(),
            progress.answeredRound(),
            progress.silentMillis(),
            weightOf(peer, true) == Weight.ADMITTED);
  }

  boolean isQuorum(RaftConfiguration configuration, Predicate<ReplicaIncarnation> hasAnswered) {
    return RaftQuorum.isMet(configuration, voter -> weightOf(voter, hasAnswered.test(voter)));
  }

  private boolean isQuorum(boolean withSelf, Predicate<Progress> hasAnswered) {
    return isQuorum(
        log.configuration(),
        voter -> voter.equals(replica.self) ? withSelf : hasAnswered.test(progressOf(voter)));
  }

  private Weight weightOf(ReplicaIncarnation member, boolean hasAnswered) {
    if (!hasAnswered) {
      return emptyVoters.contains(member) && replica.peers.countsAsEmpty(member)
          ? Weight.EMPTY
          : Weight.SILENT;
    }
    Standing standing =
        member.equals(replica.self) ? replica.standing() : progressOf(member).standing();
    return RaftQuorum.weigh(log.configuration(), member, standing);
  }

  /**
   * Only an entry of this term commits by being counted (section 5.4.2 of the Raft paper). The
   * leader's own copy is always among those that are flushed.
   */
  private void countAnswers() {
    confirmedRound = highestWithQuorum(confirmedRound, round, Progress::answeredRound);
    long floor = Math.max(replica.commitIndex(), firstIndexOfTerm - 1);
    long own = replica.writes.flushedIndex();
    long index = Math.min(own, highestWithQuorum(floor, own, Progress::matchIndex));
    if (index > floor) {
      // An admitted replica counts only once it knows, so that news does not wait for a heartbeat.
      if (log.configurationAt(index).index() > replica.commitIndex()) {
        followers.values().forEach(Progress::requestAnswer);
      }
      replica.commitUpTo(index);
    }
  }

  /** The highest value that a quorum has reached, or {@code floor} if that is higher. */
  private long highestWithQuorum(long floor, long own, ToLongFunction<Progress> reached) {
    long highest = floor;
    for (ReplicaIncarnation voter : log.configuration().voters()) {
      long value = voter.equals(replica.self) ? own : reached.applyAsLong(progressOf(voter));
      if (value > highest && isQuorum(own >= value, other -> reached.applyAsLong(other) >= value)) {
        highest = value;
      }
    }
    return highest;
  }

  /**
   * Sets how long this disk may stay behind a follower that has flushed up to {@code matchIndex}.
   * An election gains nothing if the next leader would need this disk, or one nearly as slow.
   */
  private void compareDisks(long matchIndex) {
    if (matchIndex > replica.writes.flushedIndex() && isQuorum(false, this::isAhead)) {
      long nowMillis = replica.now().millis();
      long allowedMillis =
          Math.clamp(
              3 * replica.writes.ageMillis(matchIndex, nowMillis),
              RaftTimings.LEADER_TIMEOUT_MILLIS,
              LONGEST_DISK_LAG_MILLIS);
      yieldAtMillis = Math.min(yieldAtMillis, nowMillis + allowedMillis);
    }
  }

  private void urgeSuccessor() {
    if (transfer != null && progressOf(transfer.target()).matchIndex() == log.lastIndex()) {
      replica.send(
          transfer.target(),
          new RaftRpc.TimeoutNow(replica.term(), log.lastIndex(), log.lastTerm()));
    }
  }

  private void admit(ReplicaIncarnation member, Tenure tenure) {
    if (tenure.isAfter(log.configuration().tenureOf(member))) {
      appendConfiguration(log.configuration().admitting(member, tenure));
    }
  }

  private void appendConfiguration(RaftConfiguration next) {
    append(new RaftEntryPayload.MembershipChange(next.at(log.lastIndex() + 1), null));
  }

  private long append(RaftEntryPayload payload) {
    replica.append(new LogEntry(log.lastIndex() + 1, replica.term(), payload));
    return log.lastIndex();
  }

  /**
   * A replica is never sent its own removal. With that entry it could not stand, and would refuse
   * its vote to those that lack the entry and so still need it.
   */
  private void trackMembers() {
    List<ReplicaIncarnation> others =
        log.configuration().all().filter(member -> !member.equals(replica.self)).toList();
    followers.keySet().retainAll(others);
    others.forEach(
        other -> followers.computeIfAbsent(other, added -> new Progress(replica, added)));
  }

  private Progress progressOf(ReplicaIncarnation member) {
    return requireNonNull(followers.get(member));
  }
}
