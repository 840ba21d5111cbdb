package dev.keel.runtime.rpc;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Frame.Vigil.Pace;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calling end of a conversation with one broker. When that fails, it dials again by itself. */
final class PeerConnection implements Connection.Handler {
  private static final Duration CALL_LIMIT = Duration.ofSeconds(10);

  /** On a slow line, sending a call again would only put it further back. */
  private static final Duration SLOW_CALL_LIMIT = Duration.ofMinutes(3);

  /** A {@link RpcServer} closes a connection that says nothing for a minute. */
  private static final Duration LONGEST_HUSH = Duration.ofSeconds(45);

  private static final Duration SELDOM_SIGN_LIMIT = Vigils.LONG_GAP.plusSeconds(1);
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);
  private static final Duration LONGEST_REDIAL = Duration.ofMillis(400);
  private static final Duration TURNED_AWAY_REDIAL = Duration.ofMillis(700);
  private static final Duration UNWANTED_REDIAL = Duration.ofSeconds(2);

  /** A peer that only stalled must be found again soon, or the link would not learn its mistake. */
  private static final int PROMPT_REDIALS = 3;

  private static final long MAX_BACKLOG_BYTES = 64 << 20;
  private static final int LATE_SIGN_TICKS = 2;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Failure REQUEST_TOO_LARGE =
      Failure.refused(ErrorCode.TOO_LARGE, "The request is too large to send.");

  /** What all the links of one {@link ConnectionPool} have in common. */
  record Shared(
      Loop loop,
      Network network,
      Plane plane,
      @Nullable DiskId self,
      WatermarkExchange watermarks,
      Patience patience,
      List<ConnectionPool.Listener> listeners) {}

  private enum State {
    /** Dialling for the first time. Frames wait for the welcome, so a failure is a refusal. */
    NEW,
    UP,
    DOWN,
    CLOSED
  }

  private final Shared shared;
  private final @Nullable DiskId peer;
  private final Supplier<Optional<Address>> address;
  private final PendingCalls calls = new PendingCalls();
  private final List<Frame> unsent = new ArrayList<>();
  private final Suspicion suspicion;
  private @Nullable Connection connection;
  private @Nullable FlushWatermark told;
  private State state = State.NEW;
  private int watchers;
  private int failures;

  // Times, in ticks.
  private long now;
  private long lastUsed;
  private long lastSent;
  private long lastHeard;
  private long vouchedUntil;
  private long failedAt;
  private long slowUntil;
  private long partSince = NEVER;
  private int silence;

  /** Whether something was sent since the peer was last heard. */
  private boolean expecting;

  /** Whether the peer was asked for a sign of life since it was last heard. */
  private boolean pinged;

  /** How often the peer has been asked to send signs of life by itself. */
  private Pace pace = Pace.NEVER;

  /** Whether it is sending them often. */
  private boolean vigil;

  private boolean wentSilent;

  /** Whether the last dial was refused: no broker runs there, and none starts in an instant. */
  private boolean turnedAway;

  PeerConnection(Shared shared, @Nullable DiskId peer, Supplier<Optional<Address>> address) {
    this.shared = shared;
    this.peer = peer;
    this.address = address;
    this.suspicion = new Suspicion(shared.patience());
    dial();
  }

  <R> void call(Request<R> request, Callback<R> done) {
    if (isDown()) {
      shared.loop().execute(() -> done.fail(unreachable()));
    } else if (connection != null && connection.backlogBytes() > MAX_BACKLOG_BYTES) {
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
    if (!isDown()) {
      submit(notice);
    }
  }

  boolean isDown() {
    lastUsed = now;
    return state == State.DOWN || state == State.CLOSED;
  }

  /** Whether it was last lost through silence, and not because its connection closed. */
  boolean wentSilent() {
    return wentSilent;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  boolean isWatched() {
    return watchers > 0;
  }

  boolean isPrompt() {
    return state == State.UP && silence < shared.patience().ticksToBeLate();
  }

  /** A voucher is for the peer and not for this connection, which may have outlived its process. */
  void vouchFor(Duration time) {
    boolean lapsed = vouchedUntil < now;
    vouchedUntil = now + shared.patience().ticksIn(time);
    if (lapsed && isVouchedFor() && !pinged) {
      ping();
    }
  }

  /**
   * Makes up for the silence that was not counted, as far as if it had pinged when that was due.
   */
  void doubt() {
    if (isVouchedFor()) {
      vouchedUntil = 0;
      silence = Math.max(silence, (int) Math.min(now - lastHeard, shared.patience().ticksToPing()));
      if (!pinged && isPingDue()) {
        ping();
      }
    }
  }

  void addWatchers(int change) {
    watchers += change;
    lastUsed = now;
  }

  void tick() {
    Patience patience = shared.patience();
    now++;
    if (!calls.isEmpty()) {
      calls.failOlderThan(
          now - patience.ticksIn(now < slowUntil ? SLOW_CALL_LIMIT : CALL_LIMIT),
          () ->
              Failure.unknown(ErrorCode.UNAVAILABLE, "No answer came in time from " + this + "."));
    }
    if (watchers == 0 && now - lastUsed > patience.ticksIn(IDLE_LIMIT)) {
      close();
    } else if (state == State.DOWN && connection == null) {
      if (now - failedAt >= ticksToRedial()) {
        dial();
      }
    } else if (watchers > 0 && isVouchedFor() && !isWaiting()) {
      silence = 0;
      if (now - lastHeard > patience.ticksIn(SELDOM_SIGN_LIMIT)
          || now - lastSent > patience.ticksIn(LONGEST_HUSH)) {
        ping();
      }
    } else if (state != State.UP || watchers > 0 || isWaiting()) {
      silence++;
      if (state == State.UP && silence == patience.ticksToBeLate()) {
        report(ConnectionPool.Listener::late);
      }
      if (suspicion.isRoused(silence, now)) {
        failOfSilence();
      } else if (connection == null) {
        connect();
      } else if (state == State.UP && isPingDue()) {
        ping();
      }
    }
  }

  /** Takes in that others have missed the peer, and finds out now if nothing else would. */
  void accuse() {
    doubt();
    suspicion.accuse(now);
    if (state == State.UP && suspicion.isRoused(silence, now)) {
      failOfSilence();
    } else if (state == State.UP && !pinged) {
      ping();
    }
  }

  void giveUp() {
    if (!isDown()) {
      fail();
    }
  }

  void close() {
    drop(State.CLOSED);
  }

  @Override
  public void onFrame(Bytes bytes) {
    Frame frame;
    try {
      frame = Frame.CODEC.decode(bytes);
    } catch (MalformedException e) {
      fail();
      return;
    }
    if (frame instanceof Frame.Alive) {
      hearSign();
      return;
    }
    suspicion.heardAfter(silence, now);
    lastHeard = now;
    silence = 0;
    pinged = false;
    expecting = false;
    partSince = NEVER;
    switch (frame) {
      case Frame.Welcome welcome -> welcomed();
      case Frame.Answer answer -> calls.answer(answer);
      case Frame.Refusal refusal -> calls.fail(refusal);
      case Notice notice -> report((listener, disk) -> listener.hear(disk, notice));
      case Frame.Flushed flushed -> shared.watermarks().onPeerWatermark(flushed.watermark());
      case Frame.Ping echo -> {}
      case Frame.Alive sign -> {}
      case Frame.Vigil vigil -> fail();
      case Frame.Hearing slow -> noteSlowLine();
      case Frame.Hello hello -> fail();
      case Frame.Call call -> fail();
    }
  }

  @Override
  public void onPartOfFrame(int soFarBytes) {
    suspicion.dropAccusation();
    silence = 0;
    pinged = false;
    partSince = Math.min(partSince, now);
    if (now - partSince > 1) {
      noteSlowLine();
    }
  }

  @Override
  public void onClosed() {
    wentSilent &= state != State.UP;
    turnedAway = state != State.UP;
    fail();
  }

  private boolean isVouchedFor() {
    return now < vouchedUntil && state == State.UP;
  }

  private boolean isWaiting() {
    return expecting || !calls.isEmpty();
  }

  private boolean isPingDue() {
    Patience patience = shared.patience();
    int ticks = patience.ticksToPing() + (vigil && !isWaiting() ? LATE_SIGN_TICKS : 0);
    return (silence >= ticks && !pinged) || now - lastSent > patience.ticksIn(CALL_LIMIT);
  }

  /** Clients are many, and mostly only watch, so each asks for the signs to come as well. */
  private void ping() {
    pinged = true;
    send(new Frame.Ping());
    if (shared.self() == null) {
      askForSigns();
    }
  }

  /** It does not show that the peer hears, so it is no excuse for a missing answer. */
  private void hearSign() {
    vigil = pace == Pace.OFTEN;
    askForSigns();
    if (!isWaiting()) {
      silence = 0;
      lastHeard = now;
    }
  }

  private void askForSigns() {
    Pace wanted = watchers == 0 ? Pace.NEVER : isVouchedFor() ? Pace.SELDOM : Pace.OFTEN;
    if (wanted != pace) {
      pace = wanted;
      vigil = false;
      send(new Frame.Vigil(pace));
    }
  }

  private void noteSlowLine() {
    slowUntil = now + shared.patience().ticksIn(CALL_LIMIT);
  }

  /** Thousands of clients that have no use for a dead broker should not all keep knocking. */
  private long ticksToRedial() {
    Patience patience = shared.patience();
    boolean wanted =
        shared.self() != null || watchers > 0 || now - lastUsed <= patience.ticksIn(LONGEST_REDIAL);
    if (turnedAway && shared.self() == null) {
      return patience.ticksIn(wanted ? TURNED_AWAY_REDIAL : UNWANTED_REDIAL);
    }
    return wanted || failures <= PROMPT_REDIALS
        ? Math.min(failures, patience.ticksIn(LONGEST_REDIAL))
        : patience.ticksIn(UNWANTED_REDIAL);
  }

  private void dial() {
    turnedAway = false;
    suspicion.dropAccusation();
    silence = 0;
    expecting = true;
    partSince = NEVER;
    connect();
  }

  /** Does nothing while the peer's address is not known. */
  private void connect() {
    address
        .get()
        .ifPresent(
            found ->
                connection = shared.network().connect(shared.loop(), found, shared.plane(), this));
    send(new Frame.Hello(shared.self(), peer));
  }

  private void welcomed() {
    state = State.UP;
    failures = 0;
    suspicion.allayed(now);
    unsent.forEach(this::send);
    unsent.clear();
    report(ConnectionPool.Listener::up);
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
      // Sending it would cost every other call on this link its connection.
      shared.loop().execute(() -> calls.fail(new Frame.Refusal(call.id(), REQUEST_TOO_LARGE)));
    } else if (connection != null) {
      told = state == State.UP ? shared.watermarks().sendIfChanged(connection, told) : null;
      connection.send(bytes);
      lastSent = now;
      expecting = true;
    }
  }

  private void failOfSilence() {
    if (state == State.UP) {
      suspicion.raised(now);
      wentSilent = true;
    }
    fail();
  }

  private void fail() {
    failures++;
    failedAt = now;
    drop(State.DOWN);
  }

  private void drop(State next) {
    State was = state;
    state = next;
    pace = Pace.NEVER;
    vigil = false;
    vouchedUntil = 0;
    unsent.clear();
    if (connection != null) {
      connection.close();
      connection = null;
    }
    if (next == State.DOWN && was != State.DOWN) {
      report(ConnectionPool.Listener::down);
    }
    Failure failure = was == State.UP ? unreachable().withOutcome(Outcome.UNKNOWN) : unreachable();
    calls.failOlderThan(Long.MAX_VALUE, () -> failure);
  }

  private void report(BiConsumer<ConnectionPool.Listener, DiskId> news) {
    if (peer != null) {
      for (ConnectionPool.Listener listener : shared.listeners()) {
        news.accept(listener, peer);
      }
    }
  }

  private Failure unreachable() {
    return Failure.refused(ErrorCode.UNAVAILABLE, "No answer comes from " + this + ".");
  }

  @Override
  public String toString() {
    return address
        .get()
        .map(found -> "the broker at " + found)
        .orElse("the broker with disk " + peer);
  }
}
