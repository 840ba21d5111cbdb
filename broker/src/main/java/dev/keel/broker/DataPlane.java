package dev.keel.broker;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.access.AccessEnforcer;
import dev.keel.broker.access.EndSigner;
import dev.keel.broker.delivery.Subscriptions;
import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.identity.LastAudit;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.broker.liveness.MajorityProof;
import dev.keel.broker.liveness.PeerWatcher;
import dev.keel.broker.liveness.QuorumGate;
import dev.keel.broker.liveness.health.DataLoopStatus;
import dev.keel.broker.monitoring.TrafficMetrics;
import dev.keel.broker.segment.CopyAuditor;
import dev.keel.broker.segment.CopySweeper;
import dev.keel.broker.segment.DamageReporter;
import dev.keel.broker.segment.DataContext;
import dev.keel.broker.segment.FirstRecordScan;
import dev.keel.broker.segment.GivenUpDiskRelease;
import dev.keel.broker.segment.LastRecordScan;
import dev.keel.broker.segment.RecordCountScan;
import dev.keel.broker.segment.ReplicaRequestHandler;
import dev.keel.broker.segment.SegmentWriters;
import dev.keel.broker.segment.TermJumpDetector;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.BetweenBrokers;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import dev.keel.protocol.wire.DataRequest.DropFollower;
import dev.keel.protocol.wire.DataRequest.DropPermits;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.FillCopy;
import dev.keel.protocol.wire.DataRequest.Open;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.protocol.wire.DataRequest.Seek;
import dev.keel.protocol.wire.DataRequest.Stop;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.FairQueue;
import dev.keel.runtime.rpc.ForwardingCaller;
import dev.keel.runtime.rpc.PeerDirectory;
import dev.keel.runtime.rpc.RetryBudget;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.RpcServer;
import dev.keel.runtime.rpc.ServerConnection;
import dev.keel.runtime.rpc.VnodeRouter;
import dev.keel.runtime.rpc.WatermarkExchange;
import dev.keel.storage.SegmentStore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the data loop's components and dispatches its requests: produce, replication and delivery.
 */
final class DataPlane implements RpcHandler {
  private static final Failure STARTING =
      Failure.refused(ErrorCode.UNAVAILABLE, "The broker has not found its cluster yet.");

  /** The bytes of produce requests admitted in one turn, including a fixed overhead per batch. */
  private static final int TURN_BYTES = 4 << 20;

  private static final int BATCH_OVERHEAD_BYTES = 4 << 10;

  /** The calls with long answers that are admitted in one turn. */
  private static final int TURN_DESCRIPTIONS = 8;

  private final Loop loop;
  private final Network network;
  private final ConnectionPool peers;
  private final MajorityProof proof;
  private final QuorumGate quorumGate;
  private final TrafficMetrics traffic;
  private final DiskIdentity identity;
  private final RpcHandler control;
  private final SegmentStore store;
  private final VnodeRouter router;
  private final DataContext context;
  private final SegmentWriters writers;
  private final ReplicaRequestHandler replicaHandler;
  private final DamageReporter damage;
  private final CopyAuditor auditor;
  private final CopySweeper sweeper;
  private final Subscriptions subscriptions;
  private final FairQueue produces;
  private final FairQueue descriptions;
  private final @Nullable AccessEnforcer enforcer;
  private final RpcServer server;
  private final AnnouncedLineage lineage;
  private final PeerWatcher watcher;
  private final TermJumpDetector termJumps = new TermJumpDetector();
  private @Nullable ClusterView view;
  private int absences;

  /**
   * @param onReleased runs once this disk, if it was given up, has nothing left to export
   * @param control takes the requests that are not about records
   * @param onOtherRing takes a broker whose ring differs from this one's
   * @param onSuperseded takes a tenure of this disk that a segment names, and that is after its own
   */
  DataPlane(
      Loop loop,
      Network network,
      DiskIdentity identity,
      WatermarkExchange watermarks,
      SegmentStore store,
      LastAudit lastAudit,
      Runnable onReleased,
      MajorityProof proof,
      TrafficMetrics traffic,
      Authenticator authenticator,
      MetadataSettings metadata,
      RpcHandler control,
      Consumer<DiskId> onOtherRing,
      Consumer<Tenure> onSuperseded) {
    PeerDirectory directory = PeerDirectory.of(() -> view);
    var secret = authenticator.peerSecret();
    this.peers =
        new ConnectionPool(
            loop, network, Plane.DATA, identity.disk(), secret, watermarks, directory);
    ConnectionPool leaders =
        new ConnectionPool(
            loop, network, Plane.CONTROL, identity.disk(), secret, watermarks, directory);
    this.loop = loop;
    this.lineage = new AnnouncedLineage(identity.map());
    this.network = network;
    this.proof = proof;
    this.quorumGate = new QuorumGate(loop, identity.disk(), proof, peers);
    this.traffic = traffic;
    this.identity = identity;
    this.control = control;
    this.store = store;
    this.router = new VnodeRouter(loop, leaders, new RetryBudget(loop));
    router.onOtherRing((broker, request) -> onOtherRing.accept(broker));
    this.context =
        new DataContext(
            loop,
            identity.disk(),
            identity.boot(),
            () -> requireNonNull(view),
            store,
            peers,
            new ForwardingCaller(identity.disk(), peers, () -> requireNonNull(view)),
            router,
            traffic,
            metadata.maxSegmentRecords());
    this.writers = new SegmentWriters(context);

    this.auditor =
        new CopyAuditor(context, writers, lastAudit, new GivenUpDiskRelease(context, onReleased));
    this.sweeper = new CopySweeper(context, writers, auditor);
    this.replicaHandler = new ReplicaRequestHandler(context, writers, identity, onSuperseded);

    this.damage = new DamageReporter(context, writers);
    this.subscriptions = new Subscriptions(context, writers, new EndSigner(authenticator));
    this.produces = new FairQueue(loop, TURN_BYTES, RequestWaits.DATA_QUEUE);
    this.descriptions = new FairQueue(loop, TURN_DESCRIPTIONS, RequestWaits.DATA_QUEUE);
    this.enforcer =
        authenticator.isEnabled()
            ? new AccessEnforcer(loop, authenticator, this, writers::topicOf, subscriptions::endAll)
            : null;
    this.server =
        new RpcServer(
            loop,
            identity.disk(),
            watermarks,
            enforcer == null ? this : enforcer,
            metadata.heapBytes());
    this.watcher = new PeerWatcher(identity.disk(), peers);
  }

  Connection.Handler accept(Connection connection) {
    return server.accept(connection);
  }

  QuorumGate quorumGate() {
    return quorumGate;
  }

  DataLoopStatus status() {
    return new DataLoopStatus(
        !writers.isEmpty(),
        store.isFull(),
        store.isFullForMetadata(),
        store.sealSpace(),
        store.flushDelay(),
        writers.isNetworkSlow(),
        writers.writeLoad());
  }

  void update(ClusterView next) {
    if (view != null && view.inMinority() && !next.inMinority()) {
      subscriptions.dropAllPermits();
    }
    boolean recovered =
        view != null
            && view.map().epoch() < next.map().epoch()
            && view.map().epoch() < next.map().ring().lastRecoveryEpoch();
    boolean givenUp =
        view != null && next.map().wasGivenUpAfter(identity.disk(), view.map().epoch());
    view = next;
    lineage.serveWith(next.map());
    router.update(next);
    quorumGate.update(next.map());
    if (recovered) {
      // The vnode may have forgotten segments, and groups with permits in any vnode's topics.
      writers.abandonPredatingRecovery();
      subscriptions.dropAllPermits();
    }
    if (givenUp) {
      // An operator may have revived its ranges without a fence on any replica.
      writers.abandonEvery();
    }
    watcher.update(next.map());
    writers.update(next);
    damage.onRingKnown();
    auditor.update(next);
    for (LeaderHint jumped : termJumps.newJumpsIn(next)) {
      // As after a recovery, the vnode may have forgotten segments and groups.
      writers.abandonOpenedBefore(jumped);
      subscriptions.dropAllPermits();
      auditor.repeatPass();
    }
    if (next.inMinority()) {
      writers.abandonUnderReplicated();
      if (enforcer != null) {
        subscriptions.endAll(Authenticator.OUT_OF_TOUCH);
      }
    }
  }

  @Override
  public <R> void handle(ServerConnection caller, Request<R> request, Callback<R> reply) {
    Callback<R> done = request instanceof Produce ? traffic.produce.time(loop, reply) : reply;
    if (view != null && Strangers.isRefused(view.map(), caller.broker(), request)) {
      done.fail(Failure.STRANGER);
    } else if (view != null && involvesAGivenUpDisk(view, caller, request)) {
      done.fail(GivenUpRequests.REFUSAL);
    } else if (request instanceof Request.Echo echo) {
      echo.replyTo(done).complete(quorumGate.answer(echo));
    } else if (request instanceof Request.EchoRow row) {
      quorumGate.answer(row, row.replyTo(done));
    } else if (hasLongAnswer(request)) {
      descriptions.submit(caller, 1, done, () -> control.handle(caller, request, done));
    } else if (!(request instanceof DataRequest<R> aboutRecords)) {
      control.handle(caller, request, done);
    } else if (view == null) {
      done.fail(STARTING);
    } else if (caller.broker() != null && view.map().fencedSince(caller.broker()) > 0) {
      done.fail(Failure.FENCED);
    } else if (view.inMinority() && request instanceof Produce) {
      done.fail(Failure.MINORITY);
    } else if (request instanceof Produce && proof.hasExpired(loop.nanoTime())) {
      done.fail(MajorityProof.EXPIRED);
    } else if (request instanceof Produce) {
      abandonIfBackFromAbsence();
      ClusterMap map = view.map();
      quorumGate.pass(done, () -> serve(caller, aboutRecords, map, done));
    } else {
      abandonIfBackFromAbsence();
      loadAndServe(caller, aboutRecords, view.map(), done);
    }
  }

  /**
   * An operator may meanwhile have recovered a segment's vnode without any of its replicas, and the
   * map that says so may be yet to come. What they acknowledged now would be lost.
   */
  private void abandonIfBackFromAbsence() {
    if (absences != proof.absences()) {
      absences = proof.absences();
      writers.abandonEvery();
    }
  }

  private boolean involvesAGivenUpDisk(
      ClusterView now, ServerConnection caller, Request<?> request) {
    return now.isGivenUp(caller.broker())
        || (now.isGivenUp(identity.disk())
            && request instanceof DataRequest<?> aboutRecords
            && !GivenUpRequests.mayBeAnswered(aboutRecords));
  }

  @Override
  public void onNotice(ServerConnection caller, Notice notice) {
    switch (notice) {
      case Notice.Subscribe early when view == null || view.isGivenUp(identity.disk()) ->
          caller.tell(new Notice.End(early.stream(), STARTING));
      case Notice.Subscribe unsure when mayHaveMissedRevocations() ->
          caller.tell(new Notice.End(unsure.stream(), Authenticator.OUT_OF_TOUCH));
      case Notice.Subscribe subscribe ->
          subscriptions.subscribe(
              caller,
              subscribe,
              enforcer == null ? ByteQuota.UNLIMITED : enforcer.consumeQuotaOf(caller));
      case Notice.Grant grant -> subscriptions.grant(caller, grant);
      case Notice.Cancel cancel -> subscriptions.cancel(caller, cancel);
      case Notice.Fenced fenced -> writers.abandon(fenced.segment());
      case Notice.Watch(DiskId peer) -> watcher.subscribe(caller, peer);
      default -> {}
    }
  }

  @Override
  public @Nullable Connection openTunnel(
      ServerConnection caller, DiskId to, Connection.Handler farEnd) {
    Address address = view == null ? null : view.addressOf(to).orElse(null);
    return address == null ? null : network.connect(loop, address, Plane.CLIENTS, farEnd);
  }

  @Override
  public @Nullable ClusterLineage lineage() {
    return lineage.current();
  }

  @Override
  public void onClosed(ServerConnection caller) {
    subscriptions.closed(caller);
    watcher.closed(caller);
  }

  /** This loop encodes the answers, so the control loop's queues cannot pace it. */
  private static boolean hasLongAnswer(Request<?> request) {
    return !(request instanceof BetweenBrokers)
        && (request instanceof ClusterRequest.View
            || request instanceof ClusterRequest.ReadMap
            || request instanceof Request.InspectRoot
            || request instanceof VnodeRequest.ById
            || request instanceof GroupRequest.DescribeGroup);
  }

  private boolean mayHaveMissedRevocations() {
    return enforcer != null
        && (view == null || view.inMinority() || proof.hasExpired(loop.nanoTime()));
  }

  /** These requests may name an old segment, whose metadata is on disk. */
  private void loadAndServe(
      ServerConnection caller, DataRequest<?> request, ClusterMap map, Callback<?> done) {
    SegmentId segment =
        switch (request) {
          case Fence fence -> fence.segment().id();
          case FillCopy fill -> fill.segment().id();
          case DataRequest.ReplicaTask task -> task.id();
          case Seek seek -> seek.segment();
          case DataRequest.GetCopyEnd get -> get.segment();
          case DataRequest.GetCopySize get -> get.segment();
          case DataRequest.StoreSettings change -> change.id();
          default -> null;
        };
    if (segment == null) {
      serve(caller, request, map, done);
    } else {
      store.load(segment, done, () -> serve(caller, request, map, done));
    }
  }

  private void serve(
      ServerConnection caller, DataRequest<?> request, ClusterMap map, Callback<?> done) {
    switch (request) {
      case Produce produce ->
          produces.submit(
              caller,
              produce.records().length() + BATCH_OVERHEAD_BYTES,
              done,
              () -> writers.produce(produce, produce.replyTo(done)));

      case Replicate replicate -> replicaHandler.replicate(replicate, replicate.replyTo(done));
      case Open open -> writers.open(open, map.maxRecordBytes(), open.replyTo(done));
      case DropFollower dropFollower ->
          writers.dropFollower(dropFollower, dropFollower.replyTo(done));
      case Stop stop -> writers.stop(stop.segment(), stop.replyTo(done));
      case Fence fence -> replicaHandler.fence(fence.segment(), fence.replyTo(done));
      case FillCopy fill -> replicaHandler.fillCopy(fill, fill.replyTo(done));
      case DataRequest.Forward<?> forward -> forward(caller, forward, map, done);
      case CompleteCopy completeCopy -> {
        auditor.keep(completeCopy.id());
        replicaHandler.completeCopy(completeCopy, replyTo(completeCopy, done));
      }
      case DataRequest.Sweep<?> sweep -> sweeper.answer(sweep, done);
      case DataRequest.Describe describe ->
          replicaHandler.describe(describe.descriptor(), describe.replyTo(done));
      case DataRequest.StoreSettings change ->
          replicaHandler.storeSettings(change, change.replyTo(done));
      case DataRequest.AuditCopy audit -> auditor.audit(audit.id(), replyTo(audit, done));
      case DataRequest.MeasureCopies measure ->
          replicaHandler.measureCopies(measure, measure.replyTo(done));
      case DataRequest.ConfirmCopies confirm ->
          replicaHandler.confirmCopies(confirm, confirm.replyTo(done));
      case DeleteCopy deleteCopy ->
          replicaHandler.deleteCopy(deleteCopy, replyTo(deleteCopy, done));
      case ReadCopy readCopy -> replicaHandler.readCopy(readCopy, readCopy.replyTo(done));
      case DropPermits drop -> subscriptions.dropPermits(drop.groups(), drop.replyTo(done));

      case DataRequest.CheckWatermarks check -> checkWatermarks(check, check.replyTo(done));
      case DataRequest.CheckTenure check ->
          check.replyTo(done).ok(replicaHandler.checkTenure(check));
      case DataRequest.SeekEach seeks -> replicaHandler.seekEach(seeks, seeks.replyTo(done));
      case DataRequest.GetCopyEnd get ->
          get.replyTo(done).ok(new DataRequest.GetCopyEnd.End(store.end(get.segment())));
      case Seek seek -> replicaHandler.seek(seek, seek.replyTo(done));
      case DataRequest.FindLastRecords find -> LastRecordScan.run(store, find, find.replyTo(done));
      case DataRequest.FindFirstRecord find -> FirstRecordScan.run(store, find, find.replyTo(done));
      case DataRequest.CountAhead count -> RecordCountScan.run(store, count, count.replyTo(done));
      case DataRequest.GetCopySize get ->
          get.replyTo(done)
              .ok(new DataRequest.GetCopySize.Size(store.summary(get.segment()).bytes()));
      case DataRequest.ReadClock read ->
          read.replyTo(done).ok(new DataRequest.ReadClock.Time(loop.wallMillis()));
    }
  }

  private Callback<Done> replyTo(DataRequest.ReplicaTask task, Callback<?> done) {
    return done.delegateFailure(flushed -> task.replyTo(done).ok(context.progress()));
  }

  private <R> void forward(
      ServerConnection caller, DataRequest.Forward<R> forward, ClusterMap map, Callback<?> done) {
    if (map.fencedSince(forward.from()) > 0) {
      done.fail(Failure.FENCED);
    } else if (map.isStranger(forward.from())) {
      done.fail(Failure.STRANGER);
    } else if (forward.to().equals(identity.disk())) {
      handle(caller, forward.request(), forward.replyTo(done));
    } else {
      peers.call(forward.to(), forward, forward.replyTo(done));
    }
  }

  private void checkWatermarks(DataRequest.CheckWatermarks request, Callback<Done> done) {
    if (request.watermarks().stream().anyMatch(identity::isBehind)) {
      done.refuse(ErrorCode.CONFLICT, "This disk has lost writes that it had flushed.");
    } else {
      done.ok(Done.DONE);
    }
  }
}
