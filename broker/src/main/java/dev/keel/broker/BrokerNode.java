package dev.keel.broker;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.access.AccessListStore;
import dev.keel.broker.cluster.Membership;
import dev.keel.broker.identity.DataDirectory;
import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.identity.DiskQuarantinedException;
import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.broker.identity.LastAudit;
import dev.keel.broker.identity.LocalDisk;
import dev.keel.broker.identity.LocalTenure;
import dev.keel.broker.identity.ProofStore;
import dev.keel.broker.identity.WatermarkTracker;
import dev.keel.broker.liveness.MajorityProof;
import dev.keel.broker.liveness.health.DataLoopStatus;
import dev.keel.broker.liveness.health.HealthMonitor;
import dev.keel.broker.monitoring.BrokerMetrics;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.RequestTimeouts;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.RunDirectory;
import dev.keel.runtime.access.Authenticator;
import dev.keel.storage.Storage;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.space.DiskFullRetries;
import dev.keel.storage.space.ReservedDisk;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Wires one broker together and starts it, on a real host or a simulated one. */
public final class BrokerNode {
  private static final Failure OFF_ROSTER =
      Failure.refused(ErrorCode.UNAVAILABLE, "This broker is not on the roster: its log says why.");
  private static final Failure STOPPING =
      Failure.refused(ErrorCode.UNAVAILABLE, "This broker is stopping: try the others.");

  /** A turn lasts milliseconds, and by now every call that waited for this one has timed out. */
  private static final Duration STUCK_AFTER = RequestTimeouts.CALL;

  /** A value confined to one loop, and created on that loop at first use. */
  private static final class LoopLocal<T> {
    private final Supplier<T> factory;
    private @Nullable T instance;

    LoopLocal(Supplier<T> factory) {
      this.factory = factory;
    }

    T get() {
      if (instance == null) {
        instance = factory.get();
      }
      return instance;
    }
  }

  private final ProcessSupervisor supervisor;
  private final DataDirectory directory;
  private final Loop controlLoop;
  private final Loop dataLoop;
  private final LoopLocal<ControlPlane> control;
  private final LoopLocal<DataPlane> data;
  private final HealthMonitor healthMonitor;
  private volatile @Nullable ClusterView view;
  private volatile boolean onRoster;
  private volatile boolean inMinority;
  private volatile boolean mayHaveForgottenRevocations;
  private volatile boolean stopping;
  private volatile BooleanSupplier isolated = () -> false;

  private BrokerNode(
      Host host,
      ReservedDisk disk,
      RunDirectory runDirectory,
      BrokerSettings settings,
      Authenticator authenticator,
      BrokerMetrics metrics,
      ProcessSupervisor supervisor) {
    this.supervisor = supervisor;
    controlLoop = host.newLoop("control");
    dataLoop = host.newLoop("data");
    Loop diskLoop = host.newLoop("metadata-files");
    directory = DataDirectory.claim(disk, settings.id(), controlLoop.random());
    directory.checkFeatureLevel(settings.featureLevels());
    var givenUp = new GivenUpDisks(disk, controlLoop, diskLoop);
    directory.forgetMapIf(givenUp::contains);
    Storage storage = recover(host, disk, settings, diskLoop.random());
    disk.reserveFor(storage.metadataHeadroom(), storage.sortingReserve());
    DiskIdentity identity = directory.identity();
    // The failovers after a restart begin sooner than the data loop's first report.
    BrokerCondition first =
        BrokerCondition.atStart(
            disk.freeBytes()
                < settings.storage().headroomBytes() + storage.metadataHeadroom().bytes(),
            storage.metadataHeadroom().sealSpaceWith(disk.freeBytes()));
    healthMonitor =
        new HealthMonitor(host.newLoop("health"), identity.disk(), first, this::announceCondition);
    var tenure =
        new LocalTenure(
            identity, disk, new ProofStore(runDirectory), storage.journal(), controlLoop, diskLoop);
    var watermarkTracker =
        new WatermarkTracker(
            identity,
            disk,
            diskLoop,
            new WatermarkTracker.LoopProgress(controlLoop, storage.raftLogs()::journalUnits),
            new WatermarkTracker.LoopProgress(dataLoop, storage.segments()::journalUnits));
    var addresses =
        new Membership.Addresses(
            settings.advertised(),
            settings.http(),
            settings.seeds(),
            settings.zone(),
            settings.kafka());
    var localDisk =
        new LocalDisk(identity, disk, runDirectory, diskLoop, watermarkTracker, tenure, givenUp);

    var lastAudit = new LastAudit(disk, diskLoop);
    var proof = new MajorityProof();
    authenticator.doubtTokensWhen(() -> whyTokensAreInDoubt(proof));
    var accessList = new AccessListStore(authenticator, controlLoop, disk, diskLoop);
    control =
        new LoopLocal<>(
            () -> {
              var membership =
                  new Membership(
                      controlLoop,
                      host.network(),
                      localDisk,
                      addresses,
                      settings.featureLevels(),
                      accessList,
                      proof,
                      wrong -> supervisor.stop(wrong.message()),
                      supervisor::restart);
              membership.declare(first);
              membership.onChange(
                  next -> mayHaveForgottenRevocations = membership.mayHaveForgottenRevocations());
              membership.onChange(this::publishViewToDataPlane);
              membership.onChange(healthMonitor::update);
              isolated = membership.isolationDetector()::isIsolated;
              return new ControlPlane(
                  controlLoop,
                  host.network(),
                  identity.disk(),
                  settings.id(),
                  watermarkTracker.controlWatermarks(),
                  membership,
                  this::passDataLoopGate,
                  storage.raftLogs(),
                  settings.metadata(),
                  settings.lostAfter(),
                  authenticator,
                  metrics);
            });
    data =
        new LoopLocal<>(
            () ->
                new DataPlane(
                    dataLoop,
                    host.network(),
                    identity,
                    watermarkTracker.dataWatermarks(),
                    storage.segments(),
                    lastAudit,
                    () ->
                        controlLoop.execute(
                            () -> quarantine("An operator has given up this disk.")),
                    proof,
                    metrics.traffic(),
                    authenticator,
                    settings.metadata(),
                    new ControlRequestForwarder(dataLoop, controlLoop, control::get)::forward,
                    peer -> controlLoop.execute(() -> control.get().compareMapsWith(peer)),
                    named -> controlLoop.execute(() -> control.get().tenureSuperseded(named))));
  }

  /**
   * Recovers the disk and begins to listen. The broker then runs for as long as its host does.
   *
   * @throws DiskQuarantinedException if the disk is damaged; end the host, and start again on
   *     another
   * @throws DiskFullException if there is no free space to start; do the same after {@link
   *     DiskFullRetries#STARTUP}
   */
  public static BrokerNode start(
      Host host,
      Disk disk,
      RunDirectory runDirectory,
      BrokerSettings settings,
      Authenticator authenticator,
      BrokerMetrics metrics,
      ProcessSupervisor supervisor) {
    ReservedDisk reserved =
        new ReservedDisk(disk, host.newLoop("disk-reserve"), settings.storage().headroomBytes());
    BrokerNode node =
        new BrokerNode(host, reserved, runDirectory, settings, authenticator, metrics, supervisor);
    node.healthMonitor.start();
    var control =
        new Network.Acceptor(node.controlLoop, connection -> node.control.get().accept(connection));
    var data =
        new Network.Acceptor(node.dataLoop, connection -> node.data.get().accept(connection));
    host.network()
        .listen(
            settings.listen(),
            Map.of(Plane.CONTROL, control, Plane.DATA, data, Plane.CLIENTS, data));
    node.controlLoop.execute(node.control::get);
    node.dataLoop.execute(
        () -> node.dataLoop.everyAligned(DataLoopStatus.PERIOD, node::reportDataLoopStatus));
    return node;
  }

  /**
   * Begins a graceful shutdown: other brokers take over this broker's segments and vnodes while it
   * goes on serving. It then leaves its continuity proof with a peer. Any thread may call this.
   *
   * @param mayStop runs when ending the process would stall no client, or when waiting is futile
   */
  public void handOver(Runnable mayStop) {
    stopping = true;
    healthMonitor.handOver(
        () -> controlLoop.execute(() -> control.get().leaveProofWithPeer(mayStop)));
  }

  /** Brings the gauges of {@link BrokerMetrics#state} up to date. Any thread may call this. */
  public void sampleMetrics(Runnable done) {
    controlLoop.execute(() -> control.get().sampleMetrics(done));
  }

  /** The cluster map that this broker has now, if any. Any thread may call this. */
  public Optional<ClusterMap> map() {
    return view().map(ClusterView::map);
  }

  /** Any thread may call this. */
  public Optional<ClusterView> view() {
    return Optional.ofNullable(view);
  }

  private void announceCondition(BrokerCondition condition) {
    controlLoop.execute(() -> control.get().announceCondition(condition));
  }

  private void reportDataLoopStatus() {
    healthMonitor.update(data.get().status());
  }

  /** Whether this broker can reach fewer than half of its cluster. Any thread may ask. */
  public boolean inMinority() {
    return inMinority;
  }

  /** Whether it is in a minority, or has just heard no other broker. Any thread may ask. */
  public boolean seemsCutOff() {
    return inMinority || isolated.getAsBoolean();
  }

  /**
   * Why a load balancer should send this broker no clients, or empty if it is ready. It asks no
   * other broker, so probing a cluster costs one request for each broker. Any thread may ask.
   */
  public Optional<Failure> whyNotReady() {
    if (controlLoop.busyFor().compareTo(STUCK_AFTER) > 0
        || dataLoop.busyFor().compareTo(STUCK_AFTER) > 0) {
      return Optional.of(Failure.STUCK);
    }
    if (stopping) {
      return Optional.of(STOPPING);
    }
    if (view == null) {
      return Optional.of(Membership.NO_CLUSTER);
    }
    if (inMinority) {
      return Optional.of(Failure.MINORITY);
    }
    return onRoster ? Optional.empty() : Optional.of(OFF_ROSTER);
  }

  private Storage recover(Host host, Disk disk, BrokerSettings settings, RandomGenerator random) {
    try {
      directory.checkStorageIsThere();
      return Storage.open(
          host,
          disk,
          controlLoop,
          dataLoop,
          settings.storage(),
          units -> directory.begin(units, random));
    } catch (DamageException damage) {
      if (!damage.isCertain()) {
        throw damage;
      }
      Mark.START_FINDS_ITS_DISK_DAMAGED.reach();
      directory.quarantine(requireNonNull(damage.getMessage()));
      throw new DiskQuarantinedException(damage);
    }
  }

  private void passDataLoopGate(Callback<?> done, Runnable serve) {
    Callback<Done> refused =
        Callback.of(never -> {}, failure -> controlLoop.execute(() -> done.fail(failure)));
    dataLoop.execute(() -> data.get().quorumGate().pass(refused, () -> controlLoop.execute(serve)));
  }

  /** Blocks the control loop, which must do nothing more once the disk is quarantined. */
  private void quarantine(String reason) {
    directory.quarantine(reason);
    controlLoop.execute(supervisor::restart);
  }

  /** Revocations come by gossip, and are accepted only on the side that is no minority. */
  private @Nullable Failure whyTokensAreInDoubt(MajorityProof proof) {
    if (inMinority) {
      return Authenticator.IN_MINORITY;
    } else if (mayHaveForgottenRevocations) {
      return Authenticator.TOO_FEW_DISKS;
    }
    return view == null || proof.hasExpired(dataLoop.nanoTime())
        ? Authenticator.OUT_OF_TOUCH
        : null;
  }

  private void publishViewToDataPlane(ClusterView view) {
    inMinority = view.inMinority();
    this.view = view;
    DiskId self = directory.identity().disk();
    onRoster = view.map().broker(self).isPresent() && !view.isGivenUp(self);
    dataLoop.execute(() -> data.get().update(view));
  }
}
