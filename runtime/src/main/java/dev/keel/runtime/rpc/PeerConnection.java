package dev.keel.runtime.rpc;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.codec.UnknownTagException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.CallHeader;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.liveness.ConnectionTimeouts;
import dev.keel.runtime.liveness.DialBackoff;
import dev.keel.runtime.liveness.FailureDetector;
import dev.keel.runtime.liveness.FailureDetector.Action;
import dev.keel.runtime.liveness.FailureDetector.Interest;
import dev.keel.runtime.liveness.MtuProbe;
import dev.keel.runtime.liveness.PoolSlowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calling end of a connection to one broker. When that fails, it dials again by itself. */
final class PeerConnection implements Connection.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);
  private static final Duration ESTABLISHED_AFTER = Duration.ofSeconds(3);
  private static final Duration SEED_IDLE_LIMIT = Duration.ofSeconds(2);
  private static final Duration CLIENT_REDIAL_LIMIT = Duration.ofSeconds(3);
  private static final long MAX_BACKLOG_BYTES = 64 << 20;
  private static final Failure REQUEST_TOO_LARGE =
      Failure.refused(ErrorCode.TOO_LARGE, "The request is too large to send.");

  /** What all the connections of one {@link ConnectionPool} have in common. */
  record Shared(
      Loop loop,
      Dialer dialer,
      @Nullable DiskId self,
      @Nullable AccessSecret secret,
      WatermarkExchange watermarks,
      ConnectionTimeouts timeouts,
      PoolSlowness slowness,
      SeenBoots seenBoots,
      PeerDirectory directory,
      List<ConnectionPool.Listener> listeners) {}

  private enum State {
    /** Dialling for the first time. Frames wait for the welcome, so a failure is a refusal. */
    CONNECTING,
    UP,
    /** Calls are refused at once. A dial may be under way. */
    DOWN,
    CLOSED
  }

  private final Shared shared;
  private final @Nullable DiskId peer;
  private final Supplier<Optional<Address>> address;
  private final PendingCalls calls;
  private final List<Frame> unsent = new ArrayList<>();
  private final FailureDetector detector;
  private final DialBackoff backoff;
  private final MtuProbe mtu;
  private @Nullable Connection socket;
  private @Nullable Address dialled;
  private @Nullable ClusterId peersCluster;
  private @Nullable FlushWatermark told;

  /** The peer's versions at its last welcome, if this build speaks none of them. */
  private @Nullable VersionRange foreignVersions;

  private State state = State.CONNECTING;
  private int watches;
  private boolean reportedLate;
  private boolean wentSilent;
  private boolean closedByPeer;
  private boolean wasTurnedAway;

  // In ticks.
  private long now;
  private long usedAt;
  private long reusedUntil;
  private long doubtedUntil;
  private long keptAliveAt = Long.MIN_VALUE;

  PeerConnection(Shared shared, @Nullable DiskId peer, Supplier<Optional<Address>> address) {
    this.shared = shared;
    this.peer = peer;
    this.address = address;
    this.calls = new PendingCalls(shared.timeouts());
    this.detector = new FailureDetector(shared.timeouts());
    this.backoff = new DialBackoff(shared.timeouts());
    this.mtu = new MtuProbe(shared.timeouts(), detector, shared.self() != null);
    dial();
  }

  <R> void call(Request<R> request, Callback<R> done) {
    usedAt = now;
    if (isEstablished()) {
      reusedUntil = now + shared.timeouts().ticksIn(IDLE_LIMIT);
    }
    if (isDown()) {
      backoff.hurry();
      shared.loop().execute(() -> done.fail(unreachable()));
    } else if (socket != null && socket.backlogBytes() > MAX_BACKLOG_BYTES) {
      shared
          .loop()
          .execute(
              () ->
                  done.refuse(
                      ErrorCode.OVERLOADED, "Too much is waiting to be sent to " + this + "."));
    } else {
      submit(calls.add(request, done, now));
    }
  }

  void tell(Notice notice) {
    usedAt = now;
    if (!isDown()) {
      submit(notice);
    }
  }

  boolean isConnecting() {
    return state == State.CONNECTING;
  }

  boolean isUp() {
    return state == State.UP;
  }

  /** Asking keeps a connection that is down trying to come back. */
  boolean isDown() {
    if (state == State.DOWN) {
      usedAt = now;
    }
    return state == State.DOWN || state == State.CLOSED;
  }

  boolean isClosedByPeer() {
    return isDown() && closedByPeer;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  boolean hasSocket() {
    return socket != null;
  }

  /** Whether it was last lost through silence, and not because its socket closed. */
  boolean wentSilent() {
    return wentSilent;
  }

  /**
   * Whether to dial a watcher. A client waits a moment first, so that a crowd's own dials go ahead.
   */
  boolean needsWatcher() {
    // A connection made only for reports needs none, or each slow dial would cause the next.
    boolean awaited = watches > 0 || !calls.isEmpty();
    return state != State.DOWN
        && detector.doublings() == 0
        && ((awaited && (detector.isSlow() || now < doubtedUntil))
            || (reliesOnWatcher() && isEstablished()));
  }

  /**
   * Whether this is a client's connection that is in use, and was not made for one look-up or only
   * for reports.
   */
  boolean reliesOnWatcher() {
    return shared.self() == null && (watches > 0 || now < reusedUntil);
  }

  private boolean isEstablished() {
    return now >= shared.timeouts().ticksIn(ESTABLISHED_AFTER);
  }

  void addWatches(int change) {
    watches += change;
    usedAt = now;
    if (change > 0) {
      hurryIfDown();
    }
  }

  void doubt() {
    doubtedUntil = now + shared.timeouts().ping();
    if (state == State.UP && mtu.isDue(now) && shared.slowness().doublings() == 0) {
      send(new Frame.Ping(mtu.padPing(now)));
    }
  }

  Bytes padProbe() {
    return mtu.padProbe(now);
  }

  void hurryIfDown() {
    if (state == State.DOWN) {
      backoff.hurry();
    }
  }

  /** Holds it open, and checks it now and then, for as long as this is called at every tick. */
  void keepAlive() {
    keptAliveAt = now;
    usedAt = now;
  }

  void tick() {
    now++;
    failIfOfAnotherCluster();
    if (!calls.isEmpty()) {
      usedAt = now;
    }
    calls.expire(now, this);
    Action action = detector.tick(interest(), shared.slowness().doublings());
    shared.slowness().count(detector, address);
    if (watches == 0 && now - usedAt > shared.timeouts().ticksIn(idleLimit())) {
      close();
    } else if (state != State.DOWN) {
      act(action);
    } else if (socket != null && backoff.hasTimedOut(now, detector.doublings())) {
      fail();
    }
    if (state == State.UP && reportedLate != detector.isLate()) {
      reportedLate = detector.isLate();
      report((listener, disk) -> listener.responsive(disk, !reportedLate));
    }
  }

  /** Whether it has no socket, for a failure or for want of an address, and may try for one. */
  boolean isDueToDial() {
    return socket == null && state != State.CLOSED && backoff.isDue(now) && isWanted();
  }

  /** Clients are many, so one dials again only a broker that it has lately tried to use. */
  private boolean isWanted() {
    return shared.self() != null
        || state != State.DOWN
        || watches > 0
        || now - usedAt <= shared.timeouts().ticksIn(CLIENT_REDIAL_LIMIT);
  }

  /** Does nothing while the peer's address is not known. */
  void dial() {
    backoff.dialled(now);
    dialled = address.get().orElse(null);
    if (dialled != null) {
      FlushWatermark seen = shared.seenBoots().at(peer, dialled);
      Bytes pad = mtu.padHello(now);
      var hello =
          new Frame.Hello(
              shared.self(),
              peer,
              VersionRange.PROTOCOL,
              shared.secret(),
              seen,
              pad,
              shared.directory().cluster());
      socket = shared.dialer().dial(dialled, hello, this);
      told = null;
    }
    if (state != State.DOWN) {
      detector.pinged();
    } else if (socket == null) {
      backoff.failed(shared.loop().random());
    } else {
      detector.redialled();
    }
  }

  void watcherReports(boolean responsive) {
    Action action = detector.reported(responsive);
    if (state != State.DOWN) {
      act(action);
    } else if (responsive) {
      backoff.reset();
    }
  }

  void watcherLost() {
    detector.watcherLost();
  }

  /** Either end's cluster may have changed its id since the welcome. */
  void failIfOfAnotherCluster() {
    if (state == State.UP && isOfAnotherCluster()) {
      fail();
    }
  }

  /** A dial that is under way goes on, since a peer that is only slow will answer it. */
  void giveUp() {
    closedByPeer = false;
    if (state == State.UP) {
      fail();
    } else if (state == State.CONNECTING) {
      become(State.DOWN);
    }
  }

  void close() {
    closeSocket();
    become(State.CLOSED);
  }

  @Override
  public void onFrame(Bytes bytes) {
    Frame frame;
    try {
      frame = Frame.CODEC.decode(bytes);
    } catch (UnknownTagException e) {
      // A later build's notice is dropped, and its refusal fails one call.
      detector.heard();
      calls.frameEnded();
      CallHeader.of(bytes)
          .ifPresent(
              refusal -> calls.fail(new Frame.Refusal(refusal.id(), PendingCalls.UNKNOWN_ANSWER)));
      return;
    } catch (MalformedException e) {
      fail();
      return;
    }
    // A broker that has gone deaf sends notices too. Only records can hold an echo up for long.
    if (!detector.awaitsEcho() || !(frame instanceof Notice) || frame instanceof Notice.Deliver) {
      detector.heard();
    }
    calls.frameEnded();
    switch (frame) {
      case Frame.Welcome welcome -> {
        VersionRange versions = welcome.versions();
        boolean isNews = !versions.equals(foreignVersions);
        foreignVersions = versions.overlaps(VersionRange.PROTOCOL) ? null : versions;
        if (foreignVersions == null) {
          welcomed(welcome);
        } else {
          if (isNews && shared.self() != null) {
            LOG.warn("{}", unreachable().message());
          }
          fail();
        }
      }
      case Frame.Forked(var lineage) -> {
        if (meet(lineage)) {
          shared.listeners().forEach(ConnectionPool.Listener::restored);
        }
        failIfOfAnotherCluster();
      }
      case Frame.Answer answer -> calls.answer(answer);
      case Frame.Refusal refusal when state != State.UP -> turnedAway(refusal.failure());
      case Frame.Refusal refusal -> calls.fail(refusal);
      case Notice notice -> report((listener, disk) -> listener.hear(disk, notice));
      case Frame.Flushed(var boot) when shared.self() == null ->
          shared.seenBoots().remember(peer, requireNonNull(dialled), boot);
      case Frame.Flushed flushed -> shared.watermarks().onPeerWatermark(flushed.watermark());
      case Frame.Ping echo -> detector.echoed();
      case Frame.Hearing slow -> calls.noteSlowLine(now);
      case Frame.Hello hello -> fail();
      case Frame.Tunnel tunnel -> fail();
      case Frame.Call call -> fail();
    }
  }

  @Override
  public void onPartOfFrame(int soFarBytes) {
    detector.heard();
    calls.frameContinues(now);
  }

  @Override
  public void onClosed() {
    wentSilent &= state != State.UP;
    closedByPeer = true;
    fail();
  }

  /** A broker's few watches are what others rely on, so it never leaves those to a watcher. */
  private Interest interest() {
    if (state != State.UP || !calls.isEmpty() || isUrgent()) {
      return Interest.WAITING;
    }
    if (watches > 0) {
      // Thousands of clients without a watcher would otherwise ping most on a congested network.
      return shared.slowness().doublings() == 0 ? Interest.WATCHED : Interest.KEEP_ALIVE;
    }
    return keptAliveAt >= now - 2 ? Interest.KEEP_ALIVE : Interest.NONE;
  }

  /** A client asks a seed once, and from then on the brokers that it knows. */
  private Duration idleLimit() {
    return peer == null && shared.self() == null ? SEED_IDLE_LIMIT : IDLE_LIMIT;
  }

  private boolean isUrgent() {
    return watches > 0 && shared.self() != null;
  }

  private void act(Action action) {
    if (action == Action.GIVE_UP) {
      if (state == State.UP) {
        detector.gaveUp();
        wentSilent = true;
      }
      giveUp();
    } else if (action == Action.PING && state == State.UP) {
      send(new Frame.Ping(mtu.padPing(now)));
      detector.pinged();
    }
  }

  /** Says whether the caller has followed the peer to a new cluster id. */
  private boolean meet(@Nullable ClusterLineage lineage) {
    if (lineage == null) {
      peersCluster = null;
      return false;
    }
    peersCluster = lineage.id();
    shared.listeners().forEach(listener -> listener.met(lineage));
    return shared.directory().follow(lineage);
  }

  /** Both sides of a fork have the same disk ids, so a disk is known only within its cluster. */
  private boolean isOfAnotherCluster() {
    ClusterId own = peer == null || peersCluster == null ? null : shared.directory().cluster();
    return own != null && !own.equals(peersCluster);
  }

  private void welcomed(Frame.Welcome welcome) {
    closedByPeer = false;
    boolean followed = meet(welcome.lineage());
    if (shared.seenBoots().note(peer, requireNonNull(dialled), welcome) || followed) {
      shared.listeners().forEach(ConnectionPool.Listener::restored);
    }
    if (isOfAnotherCluster()) {
      fail();
      return;
    }
    if ((welcome.restored() || followed) && !unsent.isEmpty()) {
      // These calls rest on what the restore has taken back, so their callers must think again.
      fail();
      return;
    }
    state = State.UP;
    reportedLate = false;
    wasTurnedAway = false;
    backoff.reset();
    act(detector.connected());
    unsent.forEach(this::send);
    unsent.clear();
    report(ConnectionPool.Listener::up);
  }

  private void turnedAway(Failure why) {
    if (!wasTurnedAway) {
      LOG.warn("This broker is turned away by {}. {}", this, why.message());
    }
    wasTurnedAway = true;
    fail();
  }

  private void submit(Frame frame) {
    if (state == State.UP) {
      send(frame);
    } else {
      unsent.add(frame);
    }
  }

  private void send(Frame frame) {
    Bytes bytes = Frame.CODEC.encode(frame);
    if (frame instanceof Frame.Call call && bytes.length() > Network.MAX_FRAME_BYTES) {
      // Sending it would cost every other call its connection.
      shared.loop().execute(() -> calls.fail(new Frame.Refusal(call.id(), REQUEST_TOO_LARGE)));
    } else if (socket != null) {
      told = shared.watermarks().sendIfChanged(socket, told);
      socket.send(bytes);
      detector.sent();
    }
  }

  private void fail() {
    closeSocket();
    backoff.failed(shared.loop().random());
    if (isUrgent()) {
      backoff.hurry();
    }
    become(State.DOWN);
  }

  private void closeSocket() {
    calls.frameEnded();
    if (socket != null) {
      socket.close();
      socket = null;
    }
  }

  private void become(State next) {
    State was = state;
    state = next;
    unsent.clear();
    if (next == State.DOWN && was != State.DOWN) {
      report(ConnectionPool.Listener::down);
    }
    calls.failAll(
        () -> was == State.UP ? unreachable().withOutcome(Outcome.UNKNOWN) : unreachable());
  }

  private void report(BiConsumer<ConnectionPool.Listener, DiskId> event) {
    if (peer != null) {
      for (ConnectionPool.Listener listener : shared.listeners()) {
        event.accept(listener, peer);
      }
    }
  }

  /** It is transient, since other brokers may be of another build, and this one may be upgraded. */
  Optional<Failure> versionMismatch() {
    return Optional.ofNullable(foreignVersions)
        .map(
            versions ->
                Failure.refused(
                    ErrorCode.UNAVAILABLE,
                    "This build speaks protocol version %s, and %s speaks %s: upgrade the older."
                        .formatted(VersionRange.PROTOCOL, this, versions)));
  }

  private Failure unreachable() {
    return versionMismatch()
        .orElseGet(
            () -> Failure.refused(ErrorCode.UNAVAILABLE, "No answer comes from " + this + "."));
  }

  @Override
  public String toString() {
    return address
        .get()
        .map(found -> "the broker at " + found)
        .orElse("the broker with disk " + peer);
  }
}
