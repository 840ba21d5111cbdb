package dev.keel.broker.cluster;

import dev.keel.broker.identity.Identity;
import dev.keel.broker.identity.Witness;
import dev.keel.broker.raft.RoleListener;
import dev.keel.broker.raft.StateMachine;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Condition;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Rumor;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.ClusterRequest.Canvass;
import dev.keel.protocol.wire.ClusterRequest.DecideInit;
import dev.keel.protocol.wire.ClusterRequest.Exchange;
import dev.keel.protocol.wire.ClusterRequest.Init;
import dev.keel.protocol.wire.ClusterRequest.Ping;
import dev.keel.protocol.wire.ClusterRequest.Probe;
import dev.keel.protocol.wire.ClusterRequest.PullMap;
import dev.keel.protocol.wire.ClusterRequest.Recall;
import dev.keel.protocol.wire.ClusterRequest.Register;
import dev.keel.protocol.wire.ClusterRequest.View;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.Links;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This broker's part in a cluster. Make it and use it on the control loop only. */
public final class Membership {
  private static final Duration ROUND = Duration.ofMillis(200);

  /**
   * Where this broker is, and where it looks for others.
   *
   * @param address where other brokers and clients reach this one
   * @param http where it serves HTTP, if it does
   * @param seeds may include its own address
   */
  public record Addresses(Address address, @Nullable Address http, List<Address> seeds) {}

  /**
   * This broker's disk.
   *
   * @param diskLoop may block, to save the map to {@code disk}
   */
  public record Home(Identity identity, Disk disk, Loop diskLoop, Witness witness) {}

  private final Witness witness;
  private final Beliefs beliefs;
  private final SavedMap saved;
  private final Views views;
  private final Links links;
  private final Gossiper gossiper;
  private final Prober prober;
  private final Headcount headcount;
  private final MajorityProof proof;
  private final MajoritySampler sampler;
  private final Clearance clearance;
  private final Outreach outreach;
  private final Founder founder;

  private final Registrar registrar;
  private final Registration registration;
  private Condition declared = Condition.FINE;

  /**
   * Begins to gossip.
   *
   * @param onWrongCluster hears, once, that the seeds are of another cluster than the data
   * @param onOldDisk hears, once, that a peer remembers more than the disk holds
   */
  public Membership(
      Loop loop,
      Network network,
      Home home,
      Addresses addresses,
      MajorityProof proof,
      Consumer<Failure> onWrongCluster,
      Consumer<String> onOldDisk) {
    Identity identity = home.identity();
    witness = home.witness();
    beliefs = new Beliefs(firstRumor(identity, addresses));
    saved = new SavedMap(identity, home.disk(), loop, home.diskLoop());
    links =
        new Links(
            loop, network, Plane.CONTROL, identity.disk(), witness.controlMarks(), this::addressOf);
    var calls = new TimedCalls(loop, links);
    gossiper = new Gossiper(beliefs, saved, calls);
    var roll = new Roll(beliefs, saved);
    headcount = new Headcount(loop, beliefs, roll, gossiper);
    this.proof = proof;
    sampler = new MajoritySampler(loop, ROUND, roll, gossiper, proof);
    clearance = new Clearance(loop, identity, beliefs, roll, calls, onOldDisk);
    views = new Views(loop, beliefs, saved, headcount, clearance);
    prober = new Prober(loop, beliefs, gossiper, calls, headcount::noteProbe);
    outreach = new Outreach(loop, beliefs, saved, gossiper, addresses.seeds(), onWrongCluster);
    founder = new Founder(loop, beliefs, saved, gossiper, links, addresses.seeds());
    registrar = new Registrar(beliefs, saved, gossiper);
    registration = new Registration(beliefs, saved, links);

    beliefs.onChange(new Spreader(loop, beliefs, gossiper)::wake);
    saved.onChange(() -> beliefs.announce(false));
    saved.onChange(headcount::rosterChanged);
    headcount.onChange(() -> declare(declared));
    clearance.whenCleared(witness::beginTelling);
    loop.defer(this::runRound);
    loop.inStep(ROUND, this::runRound);
  }

  /** An immutable snapshot, which any loop may keep; or null until this broker has a cluster. */
  public @Nullable ClusterView view() {
    return views.current();
  }

  /**
   * Adds a listener, in the turn that made this. Once the disk is cleared it hears the view, and
   * each later one, at the end of a turn.
   */
  public void onChange(Consumer<ClusterView> listener) {
    views.onChange(listener);
  }

  /** The control plane's links, which find each disk wherever gossip last saw it. */
  public Links links() {
    return links;
  }

  public MajorityProof majorityProof() {
    return proof;
  }

  /** Spreads what one of this broker's replicas knows of its leader. */
  public void leaderIs(LeaderHint hint) {
    beliefs.hear(hint);
  }

  /** Tells the cluster how fit this broker is. */
  public void declare(Condition condition) {
    declared = condition;
    // The few that a broker in a minority does reach may reach everyone, and can take its work.
    beliefs.declare(condition.withLimping(condition.limping() || headcount.inMinority()));
  }

  /** An empty state for the root group, each time that this disk becomes one of its replicas. */
  public StateMachine<RootCommand, ClusterMap> newRootState() {
    return registrar.newState();
  }

  /** Goes with {@link #newRootState}. It spreads the root's leader itself. */
  public RoleListener<RootCommand, ClusterMap> rootListener() {
    return registrar;
  }

  /** Proposes the map of the next epoch, if this broker leads the root. */
  public void revise(ClusterMap next, Callback<ClusterMap> done) {
    registrar.revise(next, done);
  }

  /** Answers whether that very disk replies in time, wherever gossip last saw it. */
  public void ping(Broker broker, Duration patience, Consumer<Boolean> reached) {
    Address address = addressOf(broker.disk()).orElse(broker.address());
    gossiper.ping(new Broker(broker.id(), broker.disk(), address), patience, reached);
  }

  public <R> void handle(ClusterRequest<R> request, Callback<R> done) {
    switch (request) {
      case Init init -> founder.init(init, thenView(init.replyTo(done)));
      case DecideInit decide -> founder.found(decide.init(), thenView(decide.replyTo(done)));
      case Canvass canvass ->
          canvass.replyTo(done).complete(founder.answerCanvass(canvass.gossip()));
      case View view -> view.replyTo(done).complete(formedView());
      case PullMap pull -> pull.replyTo(done).complete(formedView().map(ClusterView::map));
      case Register register -> registrar.register(register.broker(), register.replyTo(done));
      case Ping ping -> ping.replyTo(done).complete(gossiper.answerPing(ping.gossip()));
      case Exchange exchange ->
          exchange.replyTo(done).complete(gossiper.answerExchange(exchange.gossip()));
      case Recall recall -> recall(recall, recall.replyTo(done));
      case Probe probe -> prober.probeForAnother(probe.target(), probe.replyTo(done));
    }
  }

  private void runRound() {
    beliefs.endRound();
    // Until there is a cluster, the dead are what stops a rival one: they may have founded it.
    if (saved.cluster() != null) {
      beliefs.forgetTheLongDead();
    }
    prober.probeNext();
    headcount.runRound();
    sampler.runRound();
    outreach.runRound();
    clearance.askWhoeverIsLeft();
    // An old disk must not take its name back from its successor.
    if (clearance.isCleared()) {
      registration.askIfNeeded();
    }
  }

  /** A broker that has no cluster answers too: it may be one whose disk was wiped. */
  private void recall(Recall request, Callback<Recall.Seen> done) {
    if (saved.cluster() != null && !request.cluster().equals(saved.cluster())) {
      done.refuse(ErrorCode.WRONG_CLUSTER, "This broker is of cluster " + saved.cluster() + ".");
    } else {
      witness.recall(
          request.disk(), marks -> done.ok(new Recall.Seen(beliefs.self().broker().id(), marks)));
    }
  }

  private Callback<ClusterMap> thenView(Callback<ClusterView> done) {
    return done.after(map -> done.complete(formedView()));
  }

  private Result<ClusterView> formedView() {
    ClusterView view = view();
    return view != null
        ? Result.ok(view)
        : Result.refused(
            ErrorCode.NOT_INITIALIZED, "There is no cluster yet: run 'keel cluster init'.");
  }

  private Optional<Address> addressOf(DiskId disk) {
    return Optional.ofNullable(view()).flatMap(view -> view.addressOf(disk));
  }

  /** A boot rises with each start, so as an incarnation it overrules all said of earlier ones. */
  private static Rumor firstRumor(Identity identity, Addresses addresses) {
    var broker = new Broker(identity.broker(), identity.disk(), addresses.address());
    Boot boot = identity.boot();
    return new Rumor(
        broker, boot, addresses.http(), boot.value(), Rumor.Health.ALIVE, false, Condition.FINE);
  }
}
