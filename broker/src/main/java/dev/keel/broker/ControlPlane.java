package dev.keel.broker;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.access.BrokersOnlyHandler;
import dev.keel.broker.access.EndSigner;
import dev.keel.broker.cluster.Membership;
import dev.keel.broker.group.CommitLinger;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.broker.liveness.MajorityProof;
import dev.keel.broker.liveness.PeerWatcher;
import dev.keel.broker.liveness.QuorumCheck;
import dev.keel.broker.liveness.QuorumGate;
import dev.keel.broker.monitoring.AwaitedDisksWatch;
import dev.keel.broker.monitoring.BrokerMetrics;
import dev.keel.broker.monitoring.PeerEventLog;
import dev.keel.broker.monitoring.VnodeEventLog;
import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.api.DiskFacts;
import dev.keel.broker.root.RootRecovery;
import dev.keel.broker.root.RootReplica;
import dev.keel.broker.root.RootWitness;
import dev.keel.broker.root.VnodeRecoveryPlanner;
import dev.keel.broker.vnode.ControlContext;
import dev.keel.broker.vnode.RecoveryFromCopies;
import dev.keel.broker.vnode.VnodeHost;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeRecoveryPlan;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.BetweenBrokers;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.Request.FindLeader;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.protocol.wire.Request.InspectRoot;
import dev.keel.protocol.wire.Request.MoveReplica;
import dev.keel.protocol.wire.Request.Relay;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.FairQueue;
import dev.keel.runtime.rpc.PeerDirectory;
import dev.keel.runtime.rpc.RetryBudget;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.RpcServer;
import dev.keel.runtime.rpc.ServerConnection;
import dev.keel.runtime.rpc.VnodeRouter;
import dev.keel.runtime.rpc.WatermarkExchange;
import dev.keel.storage.RaftLogStore;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns the control loop's components and dispatches its requests: gossip, Raft, and the vnodes that
 * this broker leads.
 */
final class ControlPlane implements RpcHandler {
  private static final int MAX_REQUESTS_PER_TURN = 256;

  /** A request that looks at more ranges, topics or groups than this counts as several. */
  private static final int ITEMS_PER_REQUEST = 8;

  private final Loop loop;
  private final DiskId self;
  private final BrokerMetrics metrics;
  private final Membership membership;
  private final PeerWatcher watcher;
  private final QuorumGate quorumGate;
  private final QuorumCheck quorumCheck;
  private final RaftHost raft;
  private final VnodeRouter router;
  private final RootReplica root;
  private final VnodeHost vnodes;
  private final RootWitness rootWitness;
  private final RootRecovery rootRecovery;
  private final FairQueue topicRequests;
  private final FairQueue groupRequests;
  private final FairQueue heartbeats;
  private final FairQueue routeRequests;
  private final RpcServer server;
  private final AnnouncedLineage lineage;
  private @Nullable ClusterView view;

  ControlPlane(
      Loop loop,
      Network network,
      DiskId self,
      BrokerId brokerName,
      WatermarkExchange watermarks,
      Membership membership,
      QuorumCheck dataLoopGate,
      RaftLogStore raftLogs,
      MetadataSettings metadata,
      Duration lostAfter,
      Authenticator authenticator,
      BrokerMetrics metrics) {
    ConnectionPool peers = membership.connections();
    ConnectionPool replicas =
        new ConnectionPool(
            loop,
            network,
            Plane.DATA,
            self,
            authenticator.peerSecret(),
            watermarks,
            PeerDirectory.of(() -> view));
    replicas.followTimeoutsOf(peers);
    RetryBudget retries = new RetryBudget(loop);
    PeerEventLog peerLog = new PeerEventLog(loop, self, peers, metrics.events());
    this.loop = loop;
    this.lineage = new AnnouncedLineage(membership.mapStore().current());
    this.self = self;
    this.metrics = metrics;
    this.membership = membership;
    this.raft =
        new RaftHost(
            loop,
            self,
            () -> view().tenureOf(self),
            membership::tenureSuperseded,
            raftLogs,
            (to, group, message) ->
                peers.tell(
                    to, new Notice.Raft(group, message, Era.of(view().map().epoch()).value())),
            new DiskFacts() {
              @Override
              public boolean isFit(DiskId disk) {
                return view().isFit(disk);
              }

              @Override
              public boolean isOnlyDegraded(DiskId disk) {
                return view().isOnlyDegraded(disk);
              }

              @Override
              public boolean isSlow(DiskId disk) {
                return view().isSlow(disk);
              }

              @Override
              public boolean countsAsEmpty(DiskId disk) {
                return view().countsAsEmpty(disk);
              }
            },
            peers::timeoutDoublings,
            metadata.minBytesBetweenSnapshots());
    this.router = new VnodeRouter(loop, peers, retries);
    this.quorumGate = new QuorumGate(loop, self, membership.majorityProof(), peers);
    this.quorumCheck = quorumGate.orInLargeCluster(dataLoopGate);
    this.watcher = new PeerWatcher(self, peers);
    this.root = new RootReplica(loop, membership, raft, router, lostAfter);
    this.vnodes =
        new VnodeHost(
            new ControlContext(
                loop,
                self,
                brokerName,
                replicas,
                router,
                retries,
                new CommitLinger(loop),
                quorumCheck,
                new EndSigner(authenticator),
                new VnodeEventLog(self, peerLog, metrics.events()),
                metadata,
                this::view),
            raft,
            membership,
            root,
            new RecoveryFromCopies(),
            metrics.state());
    this.rootWitness = new RootWitness(loop, membership, raft, vnodes::mapsOfLoggedSplits);
    this.rootRecovery = new RootRecovery(loop, membership);
    this.topicRequests = new FairQueue(loop, MAX_REQUESTS_PER_TURN, RequestWaits.CONTROL_QUEUE);
    this.groupRequests = new FairQueue(loop, MAX_REQUESTS_PER_TURN, RequestWaits.CONTROL_QUEUE);
    this.heartbeats = new FairQueue(loop, 2L * Heartbeat.MAX_BEATS, RequestWaits.CONTROL_QUEUE);
    this.routeRequests = new FairQueue(loop, MAX_REQUESTS_PER_TURN, RequestWaits.CONTROL_QUEUE);
    this.server =
        new RpcServer(
            loop,
            self,
            watermarks,
            authenticator.isEnabled() ? new BrokersOnlyHandler(authenticator, this) : this,
            metadata.heapBytes());

    raft.onEmptied(() -> vnodes.host(view().map()));
    var waits =
        new AwaitedDisksWatch(
            () -> Stream.concat(membership.disksAwaitedToStart(), vnodes.awaitedDisks()),
            membership::declareAwaited);
    loop.everyAligned(
        AwaitedDisksWatch.PERIOD,
        () -> Optional.ofNullable(membership.view()).ifPresent(waits::sample));
    membership.onChange(peerLog::update);
    membership.onChange(this::update);
    peers.listen(peerLog);
    router.onOtherRing((broker, request) -> compareMapsWith(broker));
    peers.listen(
        new ConnectionPool.Listener() {
          @Override
          public void up(DiskId peer) {
            raft.reachable(peer);
          }

          @Override
          public void down(DiskId peer) {
            // Pause topic requests: the coming burst of look-ups would make turns so long that
            // elections time out.
            topicRequests.pause();
            vnodes.afterElections(peer, topicRequests::resume);
            raft.suspect(peer);
            if (peers.wentSilent(peer)) {
              // The connection to its data loop is mostly idle, and would wait out the same silence
              // anew.
              replicas.giveUp(peer);
            }
          }
        });
  }

  void announceCondition(BrokerCondition condition) {
    membership.declare(condition);
  }

  void leaveProofWithPeer(Runnable mayStop) {
    membership.leaveProofWithPeer(mayStop);
  }

  void sampleMetrics(Runnable done) {
    if (view != null) {
      metrics.state().setView(self, view);
    }
    Optional.ofNullable(membership.view()).ifPresent(now -> metrics.state().setAwaited(self, now));
    vnodes.sampleMetrics(done);
  }

  void compareMapsWith(DiskId peer) {
    membership.compareMapsWith(peer);
  }

  void tenureSuperseded(Tenure named) {
    membership.tenureSuperseded(named);
  }

  Connection.Handler accept(Connection connection) {
    return server.accept(connection);
  }

  @Override
  public <R> void handle(ServerConnection caller, Request<R> request, Callback<R> done) {
    if (membership.isGivenUp(caller.broker()) && !GivenUpRequests.mayBeSent(request)) {
      done.fail(GivenUpRequests.REFUSAL);
    } else if (wouldProveAMajorityToFenced(caller.broker(), request)) {
      done.fail(Failure.FENCED);
    } else if (view != null && Strangers.isRefused(view.map(), caller.broker(), request)) {
      done.fail(Failure.STRANGER);
    } else {
      admit(caller, request, caller::tell, done);
    }
  }

  /**
   * Two lost replicas of a recovered vnode are a majority to each other, until they have the new
   * map. Without these answers they serve no client meanwhile.
   */
  private boolean wouldProveAMajorityToFenced(@Nullable DiskId caller, Request<?> request) {
    return caller != null
        && view != null
        && switch (request) {
          case ClusterRequest.Ping(var gossip) ->
              gossip.cluster() != null && gossip.epoch() < view.map().fencedSince(caller);
          case ClusterRequest.CountRoster count -> view.map().fencedSince(caller) > 0;
          default -> false;
        };
  }

  /**
   * Passes clients' vnode requests through fair queues, so that Raft, other brokers and heartbeats
   * never wait behind a burst of them. Topics and groups have separate queues, so that look-ups,
   * which delay records, never wait behind commits. Heartbeats have a third, and questions about
   * routes a fourth.
   *
   * @param reply carries later notices back to the client
   */
  void admit(
      ServerConnection caller, Request<?> request, Consumer<Notice> reply, Callback<?> done) {
    if (request instanceof VnodeRequest<?> forVnode && !(request instanceof BetweenBrokers)) {
      FairQueue fairQueue = request instanceof GroupRequest ? groupRequests : topicRequests;
      Callback<?> timed = timed(request, done);
      int weight = Math.ceilDiv(vnodes.itemsOf(forVnode), ITEMS_PER_REQUEST);
      Runnable enqueue =
          () -> fairQueue.submit(caller, weight, timed, () -> handle(request, reply, timed));
      if (request instanceof GroupRequest<?> aboutGroup && !aboutGroup.isServedInMinority()) {
        awaitQuorum(timed, enqueue);
      } else {
        enqueue.run();
      }
    } else if (request instanceof Heartbeat heartbeat) {
      heartbeats.submit(caller, heartbeat.beats().size(), done, () -> handle(request, reply, done));
    } else if (caller.broker() == null && routesIn(request) > 0) {
      routeRequests.submit(
          caller,
          Math.ceilDiv(routesIn(request), ITEMS_PER_REQUEST),
          done,
          () -> handle(request, reply, done));
    } else {
      handle(request, reply, done);
    }
  }

  /** The gate lets a whole round in at once, so it must come before the queue. */
  private void awaitQuorum(Callback<?> done, Runnable enqueue) {
    if (view != null && view.inMinority()) {
      done.fail(Failure.MINORITY);
    } else {
      quorumCheck.pass(done, enqueue);
    }
  }

  private static int routesIn(Request<?> request) {
    return switch (request) {
      case ClusterRequest.GetRoutes routes -> 1 + routes.hashes().size() + routes.brokers().size();
      case FindLeader find -> 1 + find.sameLeader().size();
      default -> 0;
    };
  }

  private Callback<?> timed(Request<?> request, Callback<?> done) {
    return switch (request) {
      case GroupRequest.Commit commit -> metrics.traffic().commit.time(loop, done);
      case GroupRequest.Join join -> metrics.traffic().join.time(loop, done);
      case TopicRequest.Locate locate -> metrics.traffic().locate.time(loop, done);
      default -> done;
    };
  }

  private void handle(Request<?> request, Consumer<Notice> reply, Callback<?> done) {
    switch (request) {
      case ClusterRequest<?> aboutCluster -> handle(aboutCluster, done);
      case Request.Echo echo -> echo.replyTo(done).complete(quorumGate.answer(echo));
      case Request.EchoRow row -> quorumGate.answer(row, row.replyTo(done));
      case Request<?> early when view == null -> done.fail(Failure.notLeader(null));
      case VnodeRequest<?> unserved when view().inMinority() && !unserved.isServedInMinority() ->
          done.fail(Failure.MINORITY);
      case VnodeRequest<?> unserved
          when !unserved.isServedInMinority()
              && membership.majorityProof().hasExpired(loop.nanoTime()) ->
          done.fail(MajorityProof.EXPIRED);
      case VnodeRequest<?> forLeader -> vnodes.handle(forLeader, reply, done);
      case FindLeader find -> vnodes.findLeader(find, find.replyTo(done));
      case MoveReplica outdated when !rootWitness.admits(outdated) ->
          done.refuse(ErrorCode.UNAVAILABLE, "The root is being recovered, or has been.");
      case MoveReplica moveReplica ->
          moveReplica
              .replyTo(done)
              .complete(
                  raft.moveReplica(moveReplica.group(), moveReplica.move())
                      .map(
                          stage ->
                              new ReplicaMove.Report(
                                  stage, raft.newcomersOutOfReach(moveReplica.group()))));
      case InspectRoot inspect -> root.inspect(inspect.replyTo(done));
      case Request.RecoverVnode recover -> recoverVnode(recover, recover.replyTo(done));
      case Request.SplitVnode split -> root.splitVnode(split, split.replyTo(done));

      case Request.RecoverRoot recover -> rootRecovery.recover(recover, recover.replyTo(done));
      case Request.SurveyRoot survey -> rootWitness.answer(survey, survey.replyTo(done));
      case Relay<?> relay -> relay(relay, done);
      case Heartbeat heartbeat -> vnodes.onHeartbeat(heartbeat, reply, heartbeat.replyTo(done));

      case DataRequest<?> misdirected ->
          done.refuse(ErrorCode.BAD_REQUEST, "Records do not travel on a control connection.");
    }
  }

  private void recoverVnode(Request.RecoverVnode request, Callback<VnodeRecoveryPlan> done) {
    root.ifLeading(
        done, () -> new VnodeRecoveryPlanner(membership, loop.random()).answer(request, done));
  }

  @Override
  public void onNotice(ServerConnection caller, Notice notice) {
    DiskId from = caller.broker();
    if (membership.hasSurrenderedProof() || membership.isGivenUp(from)) {
      return;
    }
    if (from != null && notice instanceof Notice.Raft message) {
      if (mayBeReplica(from) && rootWitness.admits(message)) {
        membership.connections().heardFrom(from);
        vnodes.receive(from, message.group(), message.message());
      }
    } else if (notice instanceof Notice.Watch(DiskId peer)) {
      watcher.subscribe(caller, peer);
    }
  }

  @Override
  public @Nullable ClusterLineage lineage() {
    return lineage.current();
  }

  @Override
  public void onClosed(ServerConnection caller) {
    watcher.closed(caller);
  }

  private <R> void handle(ClusterRequest<R> request, Callback<?> done) {
    membership.handle(request, request.replyTo(done));
  }

  /** A broker that was left out of a restore is in no map, and has later terms and longer logs. */
  private boolean mayBeReplica(DiskId disk) {
    return view == null || view.map().broker(disk).isPresent() || view.map().hasReplicaOn(disk);
  }

  private <R> void relay(Relay<R> relay, Callback<?> done) {
    membership.connections().call(relay.to(), relay.request(), relay.replyTo(done));
  }

  private void update(ClusterView next) {
    boolean newMap = view == null || view.map().epoch() < next.map().epoch();
    boolean newEra =
        Era.of(next.map().epoch()).isAfter(view == null ? Era.FIRST : Era.of(view.map().epoch()));

    view = next;
    lineage.serveWith(next.map());
    router.update(next);
    quorumGate.update(next.map());
    watcher.update(next.map());
    if (newMap && !next.isGivenUp(self)) {
      vnodes.host(next.map());
    }

    if (newEra) {
      rootWitness.checkLogs();
    }
  }

  private ClusterView view() {
    return requireNonNull(view, "No vnode runs before there is a cluster.");
  }
}
