package dev.keel.broker.cluster;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.access.AccessListStore;
import dev.keel.broker.access.RevocationRefresh;
import dev.keel.broker.cluster.bootstrap.BrokerRegistration;
import dev.keel.broker.cluster.bootstrap.ClusterInitializer;
import dev.keel.broker.cluster.bootstrap.RollbackWitness;
import dev.keel.broker.cluster.bootstrap.RunningCopyCheck;
import dev.keel.broker.cluster.bootstrap.StartupRollbackCheck;
import dev.keel.broker.cluster.bootstrap.SupersededCheck;
import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.cluster.map.RootCommand;
import dev.keel.broker.cluster.map.RootState;
import dev.keel.broker.cluster.tenure.ProofHandover;
import dev.keel.broker.cluster.tenure.TenureStart;
import dev.keel.broker.identity.DeclaredRestore;
import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.broker.identity.LocalDisk;
import dev.keel.broker.identity.LocalTenure;
import dev.keel.broker.identity.WatermarkTracker;
import dev.keel.broker.liveness.IsolationDetector;
import dev.keel.broker.liveness.MajorityProof;
import dev.keel.broker.liveness.MajoritySampler;
import dev.keel.broker.liveness.MinorityDetector;
import dev.keel.broker.liveness.QuorumSpread;
import dev.keel.broker.liveness.RosterCounter;
import dev.keel.broker.liveness.RosterPeers;
import dev.keel.broker.liveness.gossip.AntiEntropy;
import dev.keel.broker.liveness.gossip.GossipBroadcaster;
import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.SwimProber;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.Routes;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.ClusterRequest.CountRoster;
import dev.keel.protocol.wire.ClusterRequest.DecideInit;
import dev.keel.protocol.wire.ClusterRequest.Exchange;
import dev.keel.protocol.wire.ClusterRequest.GetWatermarks;
import dev.keel.protocol.wire.ClusterRequest.Init;
import dev.keel.protocol.wire.ClusterRequest.Ping;
import dev.keel.protocol.wire.ClusterRequest.PreInitExchange;
import dev.keel.protocol.wire.ClusterRequest.Probe;
import dev.keel.protocol.wire.ClusterRequest.PullMap;
import dev.keel.protocol.wire.ClusterRequest.Register;
import dev.keel.protocol.wire.ClusterRequest.View;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.PeerDirectory;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The broker's entry point to cluster membership: it wires together gossip, failure detection, the
 * cluster map and bootstrap, and handles their requests. Make it and use it on the control loop
 * only.
 */
public final class Membership {
  /** A broker with an empty disk cannot tell which. */
  public static final Failure NO_CLUSTER =
      Failure.refused(
          ErrorCode.NOT_INITIALIZED,
          "This broker has found no cluster yet: run 'keel cluster init' if there is none, or else check --seeds and that most brokers are up.");

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Failure REVOCATION_UNHEARD =
      Failure.unknown(
          ErrorCode.UNAVAILABLE,
          "The revocation is recorded, but most brokers are out of reach, and may serve the token until they hear of it.");
  private static final Duration ROUND = Duration.ofMillis(200);
  private static final Failure STARTING =
      Failure.refused(ErrorCode.UNAVAILABLE, "This broker is still starting.");

  /**
   * Where this broker is, and where it looks for others.
   *
   * @param address where other brokers and clients reach this one
   * @param http where it serves HTTP, if it does
   * @param seeds may include its own address
   */
  public record Addresses(
      Address address,
      @Nullable Address http,
      List<Address> seeds,
      @Nullable Zone zone,
      @Nullable KafkaEndpoint kafka) {}

  private final DiskIdentity identity;
  private final boolean isDeclaredCopy;
  private final WatermarkTracker watermarkTracker;
  private final AccessListStore accessList;
  private final Consumer<Failure> onMustStop;
  private final Runnable restart;
  private final GivenUpDisks givenUp;
  private final DiskGiveUp giveUp;
  private final RevocationRefresh revocations;
  private final LocalTenure tenure;
  private final ProofHandover handover;
  private final TenureStart tenureStart;
  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final ClusterViewPublisher viewPublisher;
  private final ConnectionPool connections;
  private final GossipMessenger gossipMessenger;
  private final RosterPeers rosterPeers;
  private final SwimProber prober;
  private final MinorityDetector minorityDetector;
  private final IsolationDetector isolationDetector;
  private final MajorityProof proof;
  private final MajoritySampler sampler;
  private final RunningCopyCheck copyCheck;
  private final StartupRollbackCheck rollbackCheck;
  private final AntiEntropy antiEntropy;
  private final ClusterInitializer initializer;
  private final ClusterMapWriter mapWriter;
  private final BrokerRegistration registration;
  private final Set<DiskId> comparingMaps = new HashSet<>();

  private BrokerCondition declared = BrokerCondition.HEALTHY;
  private List<DiskId> awaited = List.of();

  /**
   * Begins to gossip.
   *
   * @param onMustStop is called if this broker cannot go on: its seeds are of another cluster, its
   *     disk or id is in use, a restore left it out, or its build lacks the cluster's feature level
   * @param restart ends this boot, and begins another
   */
  public Membership(
      Loop loop,
      Network network,
      LocalDisk localDisk,
      Addresses addresses,
      VersionRange featureLevels,
      AccessListStore accessList,
      MajorityProof proof,
      Consumer<Failure> onMustStop,
      Runnable restart) {
    this.restart = restart;
    this.tenure = localDisk.tenure();
    this.givenUp = localDisk.givenUp();
    this.accessList = accessList;
    this.onMustStop = onMustStop;
    identity = localDisk.identity();
    watermarkTracker = localDisk.watermarkTracker();
    members = new MemberList(firstMemberState(identity, addresses, featureLevels));
    identity.initializers().forEach(members::hear);
    mapStore = new ClusterMapStore(identity, localDisk.disk(), loop, localDisk.diskLoop());
    connections =
        new ConnectionPool(
            loop,
            network,
            Plane.CONTROL,
            identity.disk(),
            accessList.peerSecret(),
            watermarkTracker.controlWatermarks(),
            PeerDirectory.of(this::view));
    var calls = new TimedCalls(loop, connections);
    rosterPeers = new RosterPeers(members, mapStore);
    var witness = new RollbackWitness(identity.disk(), watermarkTracker, mapStore);
    rollbackCheck =
        new StartupRollbackCheck(
            loop,
            identity,
            givenUp,
            members,
            mapStore,
            rosterPeers,
            witness,
            calls,
            lost -> localDisk.tenure().distrustProof(lost, restart),
            onMustStop);
    gossipMessenger =
        new GossipMessenger(
            members,
            mapStore,
            accessList,
            givenUp,
            calls,
            addresses.seeds(),
            identity.history(),
            rollbackCheck::hasPassed,
            rollbackCheck::stopAsFenced);
    minorityDetector = new MinorityDetector(loop, members, rosterPeers, gossipMessenger);
    isolationDetector = new IsolationDetector(rosterPeers, gossipMessenger);
    this.proof = proof;
    var rosterCounter = new RosterCounter(loop, rosterPeers, gossipMessenger);
    sampler = new MajoritySampler(loop, rosterPeers, rosterCounter, gossipMessenger, calls, proof);
    copyCheck =
        new RunningCopyCheck(loop, members.self().broker(), rosterPeers, gossipMessenger, calls);
    viewPublisher =
        new ClusterViewPublisher(loop, members, mapStore, givenUp, minorityDetector, rollbackCheck);
    prober = new SwimProber(loop, members, gossipMessenger, calls, this::noteProbe);
    antiEntropy =
        new AntiEntropy(loop, members, mapStore, gossipMessenger, addresses.seeds(), onMustStop);
    initializer =
        new ClusterInitializer(
            loop, members, mapStore, gossipMessenger, connections, addresses.seeds());
    mapWriter = new ClusterMapWriter(loop, members, mapStore, accessList, gossipMessenger);
    registration =
        new BrokerRegistration(members, mapStore, connections, gossipMessenger, onMustStop);
    handover = new ProofHandover(loop, tenure, members, rosterPeers, calls);
    tenureStart =
        new TenureStart(
            loop, tenure, members, rosterPeers, handover, givenUp, () -> declare(declared));
    rollbackCheck.whenPassed(tenureStart::beginCountdown);
    giveUp = new DiskGiveUp(givenUp, members, rosterPeers, calls);
    followGiveUps();
    revocations = new RevocationRefresh(accessList, identity, localDisk.runDirectory());
    declare(declared);

    var restore = new DeclaredRestore(localDisk.disk());
    isDeclaredCopy = restore.isPending();
    rollbackCheck.whenPassed(() -> localDisk.diskLoop().execute(restore::complete));
    connections.listen(new SupersededCheck(mapStore, onMustStop));

    mapStore.onMustStop(onMustStop);
    mapStore.onChange(() -> members.announce(false));
    mapStore.onChange(minorityDetector::rosterChanged);
    mapStore.onChange(() -> rollbackCheck.onMap(requireNonNull(mapStore.current())));
    mapStore.onChange(() -> checkFeatureLevel(onMustStop));
    minorityDetector.onChange(() -> declare(declared));
    minorityDetector.onChange(() -> sampler.runRound(minorityDetector.inMinority()));
    rollbackCheck.whenPassed(watermarkTracker::beginPublishing);

    copyCheck.run(identity.map(), Callback.of(passed -> beginToGossip(loop), onMustStop));
  }

  /** An immutable snapshot, which any loop may keep; or null until this broker has a cluster. */
  public @Nullable ClusterView view() {
    return viewPublisher.current();
  }

  /**
   * Adds a listener, in the turn that made this. Once the startup rollback check has passed, the
   * listener gets the view, and each later one, at the end of a turn.
   */
  public void onChange(Consumer<ClusterView> listener) {
    viewPublisher.onChange(listener);
  }

  /** The control plane's connections, which find each disk wherever gossip last saw it. */
  public ConnectionPool connections() {
    return connections;
  }

  public Broker self() {
    return members.self().broker();
  }

  public ClusterMapStore mapStore() {
    return mapStore;
  }

  public AccessListStore accessList() {
    return accessList;
  }

  /** Whether this disk has never been on the roster, and so holds no vote or record. */
  public boolean hasNeverJoined() {
    return !identity.hasJoined() && !registration.hasBeenOnRoster();
  }

  /**
   * A replica set has admitted a tenure of this disk that is after its present one, so this disk or
   * its proof is an old copy. No set goes back to an earlier tenure, so the broker begins a later.
   */
  public void tenureSuperseded(Tenure named) {
    tenure.yieldTo(named, restart);
  }

  /** The last step of a planned stop. The broker may flush nothing more after it. */
  public void leaveProofWithPeer(Runnable mayStop) {
    handover.leave(mayStop);
  }

  /** Whether this process has given its proof away, and so must answer for no replica. */
  public boolean hasSurrenderedProof() {
    return handover.hasSurrendered();
  }

  /** Ends this broker, which cannot go on. */
  public void stop(Failure reason) {
    onMustStop.accept(reason);
  }

  /** Whether every broker that has heard of some revocation may be away, or have lost writes. */
  public boolean mayHaveForgottenRevocations() {
    return accessList.isEnforced() && rosterPeers.mayHaveForgottenRevocations();
  }

  public IsolationDetector isolationDetector() {
    return isolationDetector;
  }

  public MajorityProof majorityProof() {
    return proof;
  }

  /** Gossips what one of this broker's Raft replicas knows of its leader. */
  public void leaderIs(LeaderHint hint) {
    members.leaderIs(hint);
  }

  /** Gossips this broker's fitness. */
  public void declare(BrokerCondition condition) {
    declared = condition;
    // A broker in a minority is degraded: the few that it reaches may reach everyone, and can take
    // its work.
    members.declare(
        condition
            .withDegraded(
                condition.degraded() || minorityDetector.inMinority() || tenureStart.isOverdue())
            .withAwaited(awaited)
            .withUnsureOfRevocations(revocations.isPending()));
  }

  public Stream<DiskId> disksAwaitedToStart() {
    return rollbackCheck.awaitedDisks();
  }

  /** Gossips the silent disks that this broker's replica sets are waiting for. */
  public void declareAwaited(List<DiskId> disks) {
    awaited = disks;
    declare(declared);
  }

  public boolean isGivenUp(@Nullable DiskId disk) {
    return givenUp.contains(disk);
  }

  /** An empty state for the root group, each time that this disk becomes one of its replicas. */
  public StateMachine<RootCommand, ClusterMap> newRootState() {
    return mapWriter.newState();
  }

  /** Goes with {@link #newRootState}. It spreads the root's leader itself. */
  public RoleListener<RootCommand, ClusterMap> rootListener() {
    return mapWriter;
  }

  /** For this term as the root's leader: whether no range is offline without a lost disk. */
  public void findDispensableDisksWith(Predicate<DiskId> isDispensable) {
    mapWriter.findDispensableDisksWith(isDispensable);
  }

  /** Proposes the map of the next epoch, if this broker leads the root. */
  public void replaceMap(ClusterMap next, Callback<ClusterMap> done) {
    mapWriter.replaceMap(next, done);
  }

  /** Adopts a map that the root has committed, unless a later one is here. */
  public void offerMap(ClusterMap map) {
    mapStore.offer(map);
  }

  /**
   * Has whichever of this broker and a peer has the older map pull the other's, ahead of gossip. A
   * ping does that, since it and its reply carry their senders' epochs.
   */
  public void compareMapsWith(DiskId peer) {
    Optional<Broker> broker =
        Optional.ofNullable(mapStore.current()).flatMap(map -> map.broker(peer));
    if (broker.isPresent()
        && !peer.equals(members.self().broker().disk())
        && comparingMaps.add(peer)) {
      ping(broker.get(), ROUND, reached -> comparingMaps.remove(peer));
    }
  }

  /** Answers whether that very disk replies in time, wherever gossip last saw it. */
  public void ping(Broker broker, Duration timeout, Consumer<Boolean> reached) {
    Address address = addressOf(broker.disk()).orElse(broker.address());
    gossipMessenger.ping(new Broker(broker.id(), broker.disk(), address), timeout, reached);
  }

  public <R> void handle(ClusterRequest<R> request, Callback<R> done) {
    switch (request) {
      case Init init -> initializer.init(init, thenView(init.replyTo(done)));
      case DecideInit decide ->
          initializer.initializeHere(decide.init(), thenView(decide.replyTo(done)));
      case PreInitExchange preInitExchange ->
          initializer.answerPreInitExchange(
              preInitExchange.gossip(), preInitExchange.replyTo(done));
      case View view -> view.replyTo(done).complete(initializedView());
      case ClusterRequest.GetRoutes routes ->
          routes
              .replyTo(done)
              .complete(
                  initializedView()
                      .map(
                          view ->
                              Routes.in(
                                  view, members::leaderOf, routes.hashes(), routes.brokers())));
      case PullMap pull -> rollbackCheck.giveMap(pull, pull.replyTo(done));
      case ClusterRequest.RaiseFeatureLevel raise ->
          mapWriter.raiseFeatureLevel(raise.level(), raise.replyTo(done));
      case Register register -> mapWriter.register(register, register.replyTo(done));
      case ClusterRequest.GiveUp early when view() == null -> done.fail(NO_CLUSTER);
      case ClusterRequest.GiveUp order ->
          giveUp.run(order, requireNonNull(view()), order.replyTo(done));
      case ClusterRequest.NoteGivenUp note -> noteGivenUp(note, note.replyTo(done));
      case ClusterRequest.HoldProof hold -> handover.hold(hold, hold.replyTo(done));
      case ClusterRequest.TakeProof take -> handover.give(take, take.replyTo(done));
      case ClusterRequest.ReadMap read -> mapWriter.readMap(read.replyTo(done));
      case ClusterRequest.SetDeparture order -> mapWriter.setDeparture(order, order.replyTo(done));
      case ClusterRequest.CreateAccessToken create ->
          mapWriter.createToken(create, create.replyTo(done));
      // The brokers that go on serving would not hear of it.
      case ClusterRequest.RevokeAccessToken unheard when minorityDetector.inMinority() ->
          done.fail(Failure.MINORITY);
      case ClusterRequest.RevokeAccessToken revoke -> revokeToken(revoke, revoke.replyTo(done));
      case ClusterRequest.ListAccessTokens list ->
          mapWriter.listTokens(list.after(), list.replyTo(done));
      case Ping ping when !copyCheck.hasPassed() -> done.fail(STARTING);
      case Exchange exchange when !copyCheck.hasPassed() -> done.fail(STARTING);
      case Ping ping -> gossipMessenger.answerPing(ping.gossip(), ping.replyTo(done));
      case Exchange exchange ->
          exchange.replyTo(done).complete(gossipMessenger.answerExchange(exchange.gossip()));
      case GetWatermarks getWatermarks ->
          answerWatermarks(getWatermarks, getWatermarks.replyTo(done));
      case ClusterRequest.CheckDisk check -> answerCheck(check, check.replyTo(done));
      case CountRoster count when !copyCheck.hasPassed() -> done.fail(STARTING);
      case CountRoster count -> sampler.answer(count, count.replyTo(done));
      case Probe probe when !copyCheck.hasPassed() -> done.fail(STARTING);
      case Probe probe -> prober.probeForAnother(probe.target(), probe.replyTo(done));
    }
  }

  private void revokeToken(ClusterRequest.RevokeAccessToken request, Callback<Done> done) {
    mapWriter.revokeToken(
        request,
        done.delegateFailure(
            committed ->
                accessList.afterSave(
                    () ->
                        QuorumSpread.run(
                            rosterPeers,
                            gossipMessenger::tellRevocations,
                            REVOCATION_UNHEARD,
                            done))));
  }

  private void noteGivenUp(ClusterRequest.NoteGivenUp note, Callback<Done> done) {
    if (!refusesCluster(note.cluster(), done)) {
      givenUp.add(note.disks(), done);
    }
  }

  private void followGiveUps() {
    givenUp.onChange(() -> members.announce(false));
    if (givenUp.contains(identity.disk())) {
      LOG.warn(
          "An operator has given up this disk. The broker serves only the export of its orphaned tails, and starts again empty once none is left.");
    } else {
      givenUp.onChange(
          () -> {
            if (givenUp.contains(identity.disk())) {
              restart.run();
            }
          });
    }
  }

  private void beginToGossip(Loop loop) {
    new GossipBroadcaster(loop, members, gossipMessenger).start();
    rollbackCheck.start();
    tenureStart.run();
    loop.defer(this::runRound);
    loop.everyAligned(ROUND, this::runRound);
  }

  private void checkFeatureLevel(Consumer<Failure> onUnsupported) {
    int level = requireNonNull(mapStore.current()).featureLevel();
    Broker self = members.self().broker();
    if (!self.featureLevels().contains(level)) {
      onUnsupported.accept(RootState.cannotSpeak(self, level));
    }
  }

  private void noteProbe(long sentNanos, boolean reached) {
    minorityDetector.noteProbe(reached);
    sampler.noteProbe(sentNanos, reached);
  }

  private void runRound() {
    members.endRound();
    // Until there is a cluster, dead members are kept: one of them may have initialized it.
    if (mapStore.cluster() != null) {
      members.forgetTheLongDead();
    }
    prober.probeNext();
    minorityDetector.runRound();
    isolationDetector.runRound();
    sampler.runRound(minorityDetector.inMinority());
    antiEntropy.runRound();
    revocations.runRound(gossipMessenger::askRootForRevocations, () -> declare(declared));
    rollbackCheck.askRemainingPeers();
    // A rolled-back disk must not take its broker id back from its successor.
    if (rollbackCheck.hasPassed() && !givenUp.contains(identity.disk())) {
      registration.registerIfNeeded(hasNeverJoined(), rollbackCheck.startEpoch());
    }
  }

  private void answerCheck(
      ClusterRequest.CheckDisk request, Callback<ClusterRequest.CheckDisk.Verdict> done) {
    if (!refusesCluster(request.cluster(), done)) {
      rollbackCheck.answer(request, done::ok);
    }
  }

  /** A broker that has no cluster refuses none: it may be one whose disk was wiped. */
  private boolean refusesCluster(ClusterId cluster, Callback<?> done) {
    boolean foreign = mapStore.cluster() != null && !cluster.equals(mapStore.cluster());
    if (foreign) {
      done.refuse(ErrorCode.WRONG_CLUSTER, "This broker is of cluster " + mapStore.cluster() + ".");
    }
    return foreign;
  }

  private void answerWatermarks(GetWatermarks request, Callback<GetWatermarks.PeerView> done) {
    if (!refusesCluster(request.cluster(), done)) {
      watermarkTracker.watermarksOf(
          request.disk(),
          watermarks ->
              done.ok(new GetWatermarks.PeerView(members.self().broker().id(), watermarks)));
    }
  }

  private Callback<ClusterMap> thenView(Callback<ClusterView> done) {
    return done.delegateFailure(map -> done.complete(initializedView()));
  }

  private Result<ClusterView> initializedView() {
    ClusterView view = view();
    // A client would keep to the id of a copy that was declared alone, or under a wrong name.
    return view == null || (isDeclaredCopy && !rollbackCheck.hasPassed())
        ? Result.failed(NO_CLUSTER)
        : Result.ok(view);
  }

  private Optional<Address> addressOf(DiskId disk) {
    return Optional.ofNullable(view()).flatMap(view -> view.addressOf(disk));
  }

  /**
   * The boot number rises with each start, so as a SWIM incarnation it overrides all gossip about
   * earlier boots.
   */
  private static MemberState firstMemberState(
      DiskIdentity identity, Addresses addresses, VersionRange featureLevels) {
    var broker =
        new Broker(
            identity.broker(),
            identity.disk(),
            addresses.address(),
            addresses.zone(),
            featureLevels,
            addresses.kafka());
    Boot boot = identity.boot();
    return new MemberState(
        broker,
        boot,
        addresses.http(),
        boot.value(),
        MemberState.Health.ALIVE,
        false,
        BrokerCondition.HEALTHY,
        null);
  }
}
