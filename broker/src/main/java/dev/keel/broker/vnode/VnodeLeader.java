package dev.keel.broker.vnode;

import dev.keel.broker.group.Coordinator;
import dev.keel.broker.group.state.GroupBudget;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.monitoring.GroupLagSampler;
import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.leader.TopicLeader;
import dev.keel.broker.topic.locate.FanOut;
import dev.keel.broker.topic.repair.ReplicationStatus;
import dev.keel.broker.topic.repair.TakenBackDeletions;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeRequest.ConfirmFetches;
import dev.keel.protocol.wire.VnodeRequest.Inspect;
import dev.keel.protocol.wire.VnodeRequest.ListGroups;
import dev.keel.protocol.wire.VnodeRequest.ListLeaderEpochs;
import dev.keel.protocol.wire.VnodeRequest.ListTopics;
import dev.keel.protocol.wire.VnodeRequest.Listing;
import dev.keel.protocol.wire.VnodeRequest.ReportDamage;
import dev.keel.protocol.wire.VnodeRequest.ReportLoad;
import dev.keel.protocol.wire.VnodeRequest.RevokePermits;
import dev.keel.protocol.wire.VnodeStatus;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A vnode's leader for one term and one arc: its {@link TopicLeader} and its groups' {@link
 * Coordinator}.
 */
final class VnodeLeader {
  /** A view of the vnode's leadership that proposes one kind of command, until this resigns. */
  private final class LeadershipView<C> implements Leadership<C, Done> {
    private final Function<C, VnodeCommand> wrap;

    LeadershipView(Function<C, VnodeCommand> wrap) {
      this.wrap = wrap;
    }

    @Override
    public Term term() {
      return leadership.term();
    }

    @Override
    public void propose(C command, Callback<Done> done) {
      if (resigned) {
        context.loop().execute(() -> done.fail(notLeader()));
      } else {
        leadership.propose(wrap.apply(command), done);
      }
    }

    @Override
    public void readIndex(Callback<Term> done) {
      VnodeLeader.this.readIndex(done);
    }
  }

  private final ControlContext context;
  private final RaftHost raft;
  private final LeaderHint self;
  private final Leadership<VnodeCommand, Done> leadership;
  private final TopicStateMachine topics;
  private final GroupStateMachine groups;
  private final TopicContext topicContext;
  private final TopicLeader topicLeader;
  private final Coordinator coordinator;
  private final HistoryBudget history;
  private final SkipBudget skips;
  private final GroupLagSampler lag;
  private final long lastHash;
  private boolean resigned;

  VnodeLeader(
      ControlContext context,
      RaftHost raft,
      VnodeId vnode,
      Leadership<VnodeCommand, Done> leadership,
      VnodeState state,
      GroupLagSampler lag) {
    this.lag = lag;
    this.context = context;
    this.raft = raft;
    this.self = new LeaderHint(vnode, leadership.term(), context.self());
    this.leadership = leadership;
    this.topics = state.topics();
    this.groups = state.groups();
    this.history = new HistoryBudget(context.loop()::nanoTime, topics, this::historyBudgetBytes);
    this.skips = new SkipBudget(context.loop()::nanoTime, topics, this::historyBudgetBytes);
    this.lastHash = state.lastHash();
    int arcVersion = state.arcVersion();
    this.topicContext =
        new TopicContext(
            context.loop(),
            context.self(),
            vnode,
            new LeadershipView<>(command -> new VnodeCommand.ForTopics(command, arcVersion)),
            topics,
            context.replicas(),
            context.retries(),
            context.events(),
            context.view());
    this.topicLeader = new TopicLeader(topicContext, context.endSigner());
    this.coordinator =
        new Coordinator(
            context.loop(),
            self,
            context.brokerName(),
            new LeadershipView<>(command -> new VnodeCommand.ForGroups(command, arcVersion)),
            groups,
            context.router(),
            context.commitLinger(),
            context.endSigner(),
            context.events(),
            context.quorumCheck(),
            () -> context.view().get().inMinority(),
            () -> context.view().get().isFullForMetadata(vnode),
            this::groupBudgetBytes);
  }

  private long historyBudgetBytes() {
    ClusterMap map = context.view().get().map();
    return HistoryBudget.limitFor(
        context.metadata().heapBytes(),
        GroupBudget.vnodesEach(map.ring().vnodes().size(), map.roster().size()));
  }

  private long groupBudgetBytes() {
    ClusterMap map = context.view().get().map();
    return GroupBudget.limitFor(
        context.metadata().heapBytes(), map.ring().vnodes().size(), map.roster().size());
  }

  GroupStateMachine groups() {
    return groups;
  }

  long lastHash() {
    return lastHash;
  }

  Coordinator coordinator() {
    return coordinator;
  }

  /**
   * Starts the writer failover and the permit revocations before the failed leader's clients ask.
   */
  void takeOverFrom(DiskId failed) {
    topicLeader.takeOverFrom(failed);
    coordinator.revokeEarlierTerms();
  }

  Set<DiskId> awaitedDisks() {
    return topicLeader.awaitedDisks();
  }

  void resign() {
    resigned = true;
    topicLeader.resign();
    coordinator.resign(raft.likelyLeaderOf(self.vnode()));
  }

  int itemsOf(VnodeRequest<?> request) {
    return switch (request) {
      case TopicRequest<?> aboutTopic
          when topics.find(aboutTopic.topic()) instanceof Result.Ok<Topic>(var topic) ->
          FanOut.rangesOf(aboutTopic, topic);
      // A name costs less than a range.
      case VnodeRequest.ById<?> aboutAll -> 1 + (topics.all().size() + groups.all().size()) / 8;
      default -> 1;
    };
  }

  void handle(VnodeRequest<?> request, Consumer<Notice> reply, Callback<?> done) {
    if (addsMetadata(request) && context.view().get().isFullForMetadata(self.vnode())) {
      done.refuse(
          ErrorCode.DISK_FULL,
          "A broker has no space for more topics or ranges: delete some, or add space.");
      return;
    }
    switch (request) {
      case TopicRequest<?> tooMuch when history.refuses(tooMuch) ->
          done.fail(HistoryBudget.EXHAUSTED);
      case TopicRequest.SkipForGroup skip when !skips.tryCharge(skip) ->
          done.fail(SkipBudget.EXHAUSTED);
      case TopicRequest<?> aboutTopic -> topicLeader.handle(aboutTopic, done);
      case GroupRequest<?> aboutGroup -> coordinator.handle(aboutGroup, reply, done);
      case ConfirmFetches confirm -> coordinator.confirm(confirm.claims(), confirm.replyTo(done));
      case ListTopics list ->
          read(
              list.replyTo(done),
              () -> new Listing(topics.all().stream().map(topic -> topic.name().value()).toList()));
      case ListLeaderEpochs list ->
          read(
              list.replyTo(done),
              () ->
                  new ListLeaderEpochs.Epochs(topics.producers().leaderEpochsByTopic(list.name())));
      case ListGroups list ->
          read(
              list.replyTo(done),
              () -> new Listing(groups.all().stream().map(group -> group.name().value()).toList()));
      case VnodeRequest.SearchTopics search ->
          read(search.replyTo(done), () -> topicLeader.search(search.query()));
      case VnodeRequest.SearchGroups search ->
          lag.sampleAndThen(
              () ->
                  read(
                      search.replyTo(done),
                      () -> new GroupSearch(groups, lag, context.brokerName()).answer(search)));
      case Inspect inspect ->
          raft.checkVoters(
              self.vnode(), done.delegateFailure(whole -> status(whole, inspect.replyTo(done))));
      case RevokePermits revoke -> topicLeader.revoke(revoke, revoke.replyTo(done));
      case VnodeRequest.FindNeededCopies find ->
          topicLeader.findNeededCopies(find, find.replyTo(done));
      case VnodeRequest.CheckDeletions check ->
          TakenBackDeletions.find(topicContext, check, check.replyTo(done));
      case VnodeRequest.AdmitFollowers admit ->
          topicLeader.admitFollowers(admit, admit.replyTo(done));
      case ReportDamage report -> topicLeader.reportDamage(report, report.replyTo(done));
      case ReportLoad report -> {
        topicLeader.reportLoad(report.loads());
        report.replyTo(done).ok(Done.DONE);
      }
    }
  }

  /** The coordinator has a quota of its own for joins. */
  private boolean addsMetadata(VnodeRequest<?> request) {
    return switch (request) {
      case TopicRequest.CreateTopic create -> topics.find(create.topic()) instanceof Result.Failed;
      case TopicRequest.Split split -> true;
      default -> false;
    };
  }

  void status(boolean whole, Callback<VnodeStatus> done) {
    topicLeader.replicationStatus(
        done.delegateFailure(replication -> done.ok(status(whole, replication))));
  }

  private VnodeStatus status(boolean whole, ReplicationStatus replicationStatus) {
    return new VnodeStatus(
        self,
        topics.all().size(),
        groups.all().size(),
        replicationStatus.underReplicated(),
        List.copyOf(replicationStatus.lostDisks().keySet()),
        context.view().get().map().epoch(),
        whole,
        topicLeader.offlineTopics(),
        topicLeader.suspectOrphans(),
        topicLeader.segmentsToDrain(),
        topics.all().stream()
            .filter(Topic::isRetentionPaused)
            .map(topic -> topic.name().value())
            .toList(),
        topicLeader.givenUpHolders());
  }

  private <R> void read(Callback<R> done, Supplier<R> answer) {
    readIndex(done.delegateFailure(term -> done.ok(answer.get())));
  }

  private void readIndex(Callback<Term> done) {
    leadership.readIndex(result -> done.complete(resigned ? Result.failed(notLeader()) : result));
  }

  private Failure notLeader() {
    return Failure.notLeader(raft.likelyLeaderOf(self.vnode()));
  }
}
