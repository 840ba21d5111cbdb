package dev.keel.broker.cluster.bootstrap;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.liveness.RosterPeers;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest.GetWatermarks;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a disk that has been rolled back, such as a restored backup, from voting or answering. A
 * starting broker asks its peers for the flush watermarks that they have seen from it. The check
 * passes once a majority has answered and the journal reaches every such watermark. The remaining
 * peers are asked as they come up, and any of them can still fail the check.
 */
public final class StartupRollbackCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /**
   * How long to wait for the rest after a majority, since only one peer may have seen the last
   * watermark.
   */
  private static final Duration GRACE = Duration.ofMillis(250);

  /**
   * Each peer is asked twice, since the last boot's final watermark may still have been in flight
   * when it first answered.
   */
  private static final Duration RECHECK_DELAY = Duration.ofSeconds(2);

  private enum State {
    ASKING,
    WAITING,
    PASSED,
    FAILED
  }

  private final Loop loop;
  private final DiskIdentity identity;
  private final MemberList members;
  private final RosterPeers rosterPeers;
  private final TimedCalls calls;
  private final Consumer<String> onRollback;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Set<BrokerId> asking = new HashSet<>();
  private final Set<BrokerId> answered = new HashSet<>();
  private final Set<BrokerId> dueAgain = new HashSet<>();
  private State state;

  public StartupRollbackCheck(
      Loop loop,
      DiskIdentity identity,
      MemberList members,
      RosterPeers rosterPeers,
      TimedCalls calls,
      Consumer<String> onRollback) {
    this.loop = loop;
    this.identity = identity;
    this.members = members;
    this.rosterPeers = rosterPeers;
    this.calls = calls;
    this.onRollback = onRollback;
    this.state = identity.isNew() ? State.PASSED : State.ASKING;
    // A waiting start asks as soon as it learns of a broker or gets its first map, without waiting
    // for the next round.
    Deferred askAgain = new Deferred(loop, this::askRemainingPeers);
    members.onChange(
        () -> {
          if (state == State.ASKING) {
            askAgain.request();
          }
        });
  }

  public boolean hasPassed() {
    return state == State.PASSED;
  }

  public void whenPassed(Runnable listener) {
    if (hasPassed()) {
      listener.run();
    } else {
      listeners.add(listener);
    }
  }

  public void askRemainingPeers() {
    if (identity.isNew() || state == State.FAILED) {
      return;
    }
    for (Broker peer : rosterPeers.others()) {
      boolean worthAsking = state == State.ASKING || members.isAlive(peer.disk());
      boolean due = !answered.contains(peer.id()) || dueAgain.contains(peer.id());
      if (worthAsking && due && asking.add(peer.id())) {
        ask(peer);
      }
    }
    checkMajority();
  }

  private void ask(Broker peer) {
    calls.call(
        peer.address(),
        new GetWatermarks(requireNonNull(rosterPeers.cluster()), identity.disk()),
        REQUEST_TIMEOUT,
        result -> {
          asking.remove(peer.id());
          if (result instanceof Result.Ok<GetWatermarks.PeerView>(var seen)) {
            onWatermarks(seen);
          }
          checkMajority();
        });
  }

  private void onWatermarks(GetWatermarks.PeerView seen) {
    dueAgain.remove(seen.peer());
    if (answered.add(seen.peer())) {
      loop.schedule(RECHECK_DELAY, () -> dueAgain.add(seen.peer()));
    }
    if (state != State.FAILED && seen.watermarks().stream().anyMatch(identity::isBehind)) {
      state = State.FAILED;
      onRollback.accept(
          "This data directory is an old copy, or its journal has lost its end: broker %s saw disk %s flush more."
              .formatted(seen.peer(), identity.disk()));
    }
  }

  private void checkMajority() {
    if (state == State.ASKING && rosterPeers.isMajority(answered)) {
      state = State.WAITING;
      loop.schedule(GRACE, this::pass);
    }
    if (asking.isEmpty()) {
      pass();
    }
  }

  private void pass() {
    if (state == State.WAITING) {
      state = State.PASSED;
      listeners.forEach(Runnable::run);
    }
  }
}
