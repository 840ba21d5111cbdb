package dev.keel.broker.group;

import dev.keel.broker.access.EndSigner;
import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.broker.limits.LoadReportTimings;
import dev.keel.broker.liveness.QuorumCheck;
import dev.keel.broker.monitoring.VnodeEventLog;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.FetchClaim;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.GroupRequest.CheckCoverage;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.DeleteGroup;
import dev.keel.protocol.wire.GroupRequest.DescribeGroup;
import dev.keel.protocol.wire.GroupRequest.GetGeneration;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.GroupRequest.Leave;
import dev.keel.protocol.wire.GroupRequest.ReportLag;
import dev.keel.protocol.wire.GroupRequest.Sync;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.protocol.wire.VnodeRequest.ConfirmFetches;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.VnodeRouter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The group coordinator for a vnode's consumer groups, for one term. It handles joins, heartbeats,
 * commits and leaves, and checks the fetch claims that brokers send from their gates.
 */
public final class Coordinator {

  private final LeaderHint self;
  private final BrokerId brokerName;
  private final Leadership<GroupCommand, Done> leadership;
  private final Term term;
  private final GroupStateMachine groups;
  private final SessionTimeouts sessionTimeouts;
  private final CommitLinger commitLinger;
  private final ReplicatedSessionTimeouts replicatedTimeouts;
  private final GroupCommandProposer proposer;
  private final RebalanceBatcher rebalances;
  private final TopicLayoutTracker layoutTracker;
  private final PermitRevocations revocations;
  private final UnreadTopicRevoker unreadTopics;
  private final CommitVerifier commitVerifier;
  private final CommitProposer commitProposer;
  private final JoinQuota joinQuota;
  private final MemberLimits memberLimits;
  private final LeaderStalls stalls;
  private final List<Timer> timers;

  public Coordinator(
      Loop loop,
      LeaderHint self,
      BrokerId brokerName,
      Leadership<GroupCommand, Done> leadership,
      GroupStateMachine groups,
      VnodeRouter router,
      CommitLinger commitLinger,
      EndSigner endSigner,
      VnodeEventLog events,
      QuorumCheck quorumCheck,
      BooleanSupplier inMinority,
      BooleanSupplier isFullForMetadata,
      LongSupplier budgetBytes) {
    this.self = self;
    this.brokerName = brokerName;
    this.leadership = leadership;
    this.term = leadership.term();
    this.groups = groups;
    this.sessionTimeouts = new SessionTimeouts(loop, groups);
    this.commitLinger = commitLinger;
    this.proposer = new GroupCommandProposer(leadership, groups, sessionTimeouts, inMinority);
    this.replicatedTimeouts =
        new ReplicatedSessionTimeouts(groups.missedHeartbeats(), sessionTimeouts, proposer);
    this.rebalances = new RebalanceBatcher(loop, groups, proposer);
    this.layoutTracker = new TopicLayoutTracker(router, groups, rebalances);
    RevocationBatcher revocationBatcher = new RevocationBatcher(loop, router);
    this.revocations = new PermitRevocations(leadership, revocationBatcher, groups);
    this.unreadTopics = new UnreadTopicRevoker(loop, groups, revocationBatcher, rebalances);
    this.commitVerifier = new CommitVerifier(router, endSigner);
    this.commitProposer =
        new CommitProposer(loop, term, groups, proposer, commitVerifier, revocations, rebalances);
    this.joinQuota = new JoinQuota(groups, isFullForMetadata);
    this.memberLimits = new MemberLimits(groups, sessionTimeouts);
    this.stalls = new LeaderStalls(loop, leadership);
    MemberExpirer expirer =
        new MemberExpirer(sessionTimeouts, revocations, rebalances, quorumCheck, events);
    this.timers =
        List.of(
            loop.every(
                SessionTicks.TICK,
                () -> {
                  stalls.noteRunning();
                  joinQuota.checkDisk();
                  // Time in a minority does not count against members, who may be on the other

                  // side.
                  if (!inMinority.getAsBoolean()) {
                    expirer.tick();
                    replicatedTimeouts.replicateChanges();
                    rebalances.resume();
                    proposer.setBudget(budgetBytes.getAsLong());
                  }
                }),
            loop.every(LoadReportTimings.GROUP_SIZE_PERIOD, layoutTracker::reportUse),
            loop.every(UnreadTopicRevoker.PERIOD, unreadTopics::runRound));
  }

  /** Shortens the grace period: the previous leader handed over, and has redirected the members. */
  public void afterHandover() {
    sessionTimeouts.afterHandover();
  }

  public void revokeEarlierTerms() {
    revocations.revokeEarlierTerms();
  }

  /**
   * Notifies the members, since one that reads by permit would not find out until its next commit
   * or heartbeat.
   */
  public void resign(@Nullable LeaderHint successor) {
    timers.forEach(Timer::cancel);
    commitLinger.release();
    revocations.resign();
    rebalances.resign();
    sessionTimeouts.resign(successor);
  }

  /**
   * A request waits for a ReadIndex round, even if it will write. So a leader that has been deposed
   * finds out before it proposes, and can refuse for certain. {@link CommitProposer} has the one
   * exception.
   *
   * @param reply carries later notices to the client
   */
  public void handle(GroupRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    switch (request) {
      case Commit commit -> {
        MemberRef memberRef = new MemberRef(commit.group(), commit.member());
        long since = sessionTimeouts.onCommit(memberRef, reply);
        // Another member is waiting for the keys that this one must commit and release.
        commitLinger.admit(
            sessionTimeouts.isAskedToRelease(memberRef) ? 0 : since,
            () ->
                replicatedTimeouts.clearMissedHeartbeats(
                    memberRef, done, () -> commit(commit, reply, done)));
      }
      case Sync sync -> {
        MemberRef memberRef = new MemberRef(sync.group(), sync.member());
        sessionTimeouts.keepAlive(memberRef, reply);
        if (sync.fetching()) {
          sessionTimeouts.onFetch(memberRef);
        }
        replicatedTimeouts.clearMissedHeartbeats(
            memberRef, done, () -> serveAfterRevocation(sync, reply, done));
      }
      // A leave reveals no token, so it need not wait for a revocation. But it stays behind the

      // member's commit that is lingering or waiting for its missed heartbeats to be cleared.
      case Leave leave -> {
        commitLinger.release();
        replicatedTimeouts.clearMissedHeartbeats(
            new MemberRef(leave.group(), leave.member()),
            done,
            () ->
                leadership.readIndex(done.delegateFailure(confirmed -> serve(leave, reply, done))));
      }
      default -> serveAfterRevocation(request, reply, done);
    }
  }

  private void serveAfterRevocation(
      GroupRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    revocations.confirmAndRevokeStale(
        request.group(), done.delegateFailure(current -> serve(request, reply, done)));
  }

  private void serve(GroupRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    switch (request) {
      case Join join ->
          memberLimits.admit(
              join,
              reply,
              join.replyTo(done),
              allowed -> joinQuota.admit(join, allowed, admitted -> join(join, reply, admitted)));
      case GetGeneration get ->
          get.replyTo(done).ok(new GetGeneration.Answer(groups.generationOf(get.group())));
      case Sync sync -> sync(sync, reply, sync.replyTo(done));
      case Commit commit -> commitProposer.proposeAfterReadIndex(commit, commit.replyTo(done));
      case Leave leave ->
          commitVerifier.afterCommitsOf(
              new MemberRef(leave.group(), leave.member()),
              () -> leave(leave, leave.replyTo(done)));
      case ReportLag lag ->
          lag.replyTo(done)
              .complete(groups.find(lag.group()).map(group -> noteLag(group, lag.topic())));
      case DescribeGroup describe ->
          describe.replyTo(done).complete(groups.find(describe.group()).map(this::describe));
      case CheckCoverage check ->
          check
              .replyTo(done)
              .ok(new CheckCoverage.Answer(groups.coverageOf(check.group(), check.cursor())));
      case DeleteGroup delete -> delete(delete, delete.replyTo(done));
    }
  }

  /** Checks fetch claims against the state as of a ReadIndex round that begins now. */
  public void confirm(List<FetchClaim> claims, Callback<ConfirmFetches.Decisions> done) {
    leadership.readIndex(
        done.delegateFailure(
            confirmed -> {
              Map<Integer, Failure> refusals = new LinkedHashMap<>();
              List<Integer> withoutPermit = new ArrayList<>();
              for (int i = 0; i < claims.size(); i++) {
                FetchClaim claim = claims.get(i);
                switch (groups
                    .findAsMember(claim.memberRef().group())
                    .then(group -> checkClaim(group, claim))) {
                  case Result.Failed<Boolean>(var refusal) ->
                      refusals.put(i, refusal.withCoordinator(self));
                  case Result.Ok<Boolean>(var permitted) when !permitted -> withoutPermit.add(i);
                  case Result.Ok<Boolean> permitted -> {}
                }
              }
              done.ok(new ConfirmFetches.Decisions(refusals, withoutPermit));
            }));
  }

  /** Records a heartbeat, and says whether the member is surely in the current generation. */
  public boolean onHeartbeat(Heartbeat.Beat beat, Consumer<Notice> reply) {
    return sessionTimeouts.keepAlive(beat, reply) && !stalls.mayBeDeposed();
  }

  /**
   * Refuses a claim, or returns whether it earns a permit. A claim for a range that is not in the
   * group's layout earns none, since such claims are how the coordinator notices a split.
   */
  private Result<Boolean> checkClaim(Group group, FetchClaim claim) {
    return group
        .member(claim.memberRef().member(), claim.token(), term)
        .then(
            member -> {
              if (!revocations.hasNoStalePermits(group)) {
                revocations.begin(group);
                return Result.refused(ErrorCode.UNAVAILABLE, "The group is changing hands.");
              }
              SubscribedTopic subscribedTopic = group.subscribedTopic(claim.topic());
              OwnedKeys owned =
                  subscribedTopic == null ? null : member.ownedKeysIn(subscribedTopic.topic());
              KeyRange active = claim.active();
              boolean known =
                  subscribedTopic != null
                      && active != null
                      && subscribedTopic.layout().ranges().contains(active);
              if (subscribedTopic != null && active != null && !known) {
                layoutTracker.refresh(group, subscribedTopic.topic(), false);
              }
              boolean allowed =
                  owned != null
                      && owned.holdsAll(claim.keys())
                      && (active == null || group.isReaderOf(member, owned.topic(), active));
              if (allowed && known) {
                revocations.notePermit(group);
              }
              return allowed
                  ? Result.ok(known)
                  : Result.refused(
                      ErrorCode.NOT_OWNER, "The member does not hold all of those keys.");
            });
  }

  private void join(Join request, Consumer<Notice> reply, Callback<Assignment> done) {
    Callback<Done> revoked =
        Callback.of(
            current -> {
              Optional<Member> member =
                  groups.find(request.group()) instanceof Result.Ok<Group>(var group)
                      ? group.memberWithNonce(request.nonce())
                      : Optional.empty();
              member.ifPresentOrElse(
                  found -> assignment(new MemberRef(request.group(), found.id()), reply, done),
                  () ->
                      done.fail(
                          Failure.unknown(
                              ErrorCode.UNAVAILABLE,
                              "The member was removed as soon as it had joined.")));
            },
            failure -> done.fail(failure.withOutcome(Outcome.UNKNOWN)));
    Callback<Done> admitted =
        done.delegateFailure(applied -> revocations.revokeStale(request.group(), revoked));
    layoutTracker.lookUp(
        request,
        done.delegateFailure(
            topics ->
                admit(
                    request.group(),
                    GroupChange.Admit.of(request.nonce(), topics, request.seen())
                        .by(request.owner()),
                    admitted)));
  }

  private void admit(GroupName name, GroupChange.Admit admit, Callback<Done> done) {
    Callback<Done> applied =
        done.delegateFailure(rebalanced -> done.complete(groups.canAdmit(name, admit)));
    done.<Done>delegateFailure(allowed -> rebalances.add(name, admit, applied))
        .complete(groups.canAdmit(name, admit));
  }

  private void leave(Leave request, Callback<Done> done) {
    var removal = new GroupChange.Remove(request.member());
    Callback<Done> removed =
        done.delegateFailure(gone -> unreadTopics.afterLeave(request.group(), () -> done.ok(gone)));
    done.<Member>delegateFailure(member -> rebalances.add(request.group(), removal, removed))
        .complete(
            groups.findAsMember(request.group()).then(group -> group.member(request.member())));
  }

  private void sync(Sync request, Consumer<Notice> reply, Callback<Assignment> done) {
    MemberRef memberRef = new MemberRef(request.group(), request.member());
    if (request.recheck()
        && groups.find(memberRef.group()) instanceof Result.Ok<Group>(var group)
        && group.member(memberRef.member()) instanceof Result.Ok<Member>(var member)) {
      layoutTracker.refreshAll(
          group,
          member,
          () ->
              revocations.confirmAndRevokeStale(
                  memberRef.group(),
                  done.delegateFailure(current -> assignment(memberRef, reply, done))));
    } else {
      assignment(memberRef, reply, done);
    }
  }

  private void assignment(MemberRef memberRef, Consumer<Notice> reply, Callback<Assignment> done) {
    sessionTimeouts.keepAlive(memberRef, reply);
    done.complete(
        groups
            .findAsMember(memberRef.group())
            .then(
                group ->
                    group
                        .member(memberRef.member())
                        .map(member -> group.assignment(member, term))));
  }

  private void commit(Commit request, Consumer<Notice> reply, Callback<?> done) {
    if (!commitProposer.tryProposeWithoutReadIndex(request, request.replyTo(done))) {
      serveAfterRevocation(request, reply, done);
    }
  }

  /**
   * The group must be idle now, while it has no stale permits. If its last member's leave were
   * still on its way into the Raft log, the group and its list of topics would be deleted with its
   * permits unrevoked.
   */
  private void delete(DeleteGroup request, Callback<Done> done) {
    if (groups.find(request.group()) instanceof Result.Ok<Group>(var group)) {
      var command = new GroupCommand.Delete(request.group(), request.generation());
      done.<Done>delegateFailure(idle -> proposer.propose(command, done))
          .complete(group.idleSince(request.generation()));
    } else {
      done.ok(Done.DONE);
    }
  }

  private Done noteLag(Group group, TopicName topic) {
    if (group.subscribersOf(topic) > 1) {
      layoutTracker.refresh(group, topic, true);
    }
    return Done.DONE;
  }

  private GroupDescription describe(Group group) {
    List<GroupDescription.Committed> topics =
        group.subscribedTopics().stream()
            .map(
                subscribedTopic ->
                    new GroupDescription.Committed(
                        subscribedTopic.topic(),
                        subscribedTopic.layout().id(),
                        subscribedTopic.committed()))
            .toList();
    return new GroupDescription(
        group.name(),
        self.leader(),
        new FencingToken(term, group.generation()),
        group.members(),
        topics,
        brokerName);
  }
}
