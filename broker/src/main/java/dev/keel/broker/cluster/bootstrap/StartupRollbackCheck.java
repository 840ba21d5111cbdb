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
 * Keeps an old disk from voting or answering. A starting broker asks the others how far they saw
 * its journal get, and is cleared once a majority of the cluster has said nothing that it cannot
 * match. It goes on to ask each of the rest when that is up, and any of them may still prove it
 * old.
 */
public final class StartupRollbackCheck {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /**
   * How long a majority waits for the rest, one of which may be the only witness of the last flush.
   */
  private static final Duration GRACE = Duration.ofMillis(250);

  /**
   * The last run's final marks may still have been on their way to a peer when it first answered.
   */
  private static final Duration SECOND_THOUGHTS = Duration.ofSeconds(2);

  private enum State {
    ASKING,
    WAITING,
    CLEARED,
    REFUTED
  }

  private final Loop loop;
  private final DiskIdentity identity;
  private final MemberList members;
  private final RosterPeers rosterPeers;
  private final TimedCalls calls;
  private final Consumer<String> onOldDisk;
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
      Consumer<String> onOldDisk) {
    this.loop = loop;
    this.identity = identity;
    this.members = members;
    this.rosterPeers = rosterPeers;
    this.calls = calls;
    this.onOldDisk = onOldDisk;
    this.state = identity.isNew() ? State.CLEARED : State.ASKING;
    // Word of a broker, or of this one's first map, is worth more than a round to a start that
    // waits.
    Deferred askAgain = new Deferred(loop, this::askWhoeverIsLeft);
    members.onChange(
        () -> {
          if (state == State.ASKING) {
            askAgain.request();
          }
        });
  }

  public boolean isCleared() {
    return state == State.CLEARED;
  }

  public void whenCleared(Runnable listener) {
    if (isCleared()) {
      listener.run();
    } else {
      listeners.add(listener);
    }
  }

  public void askWhoeverIsLeft() {
    if (identity.isNew() || state == State.REFUTED) {
      return;
    }
    for (Broker peer : rosterPeers.others()) {
      boolean worthAsking = state == State.ASKING || members.isAlive(peer.disk());
      boolean due = !answered.contains(peer.id()) || dueAgain.contains(peer.id());
      if (worthAsking && due && asking.add(peer.id())) {
        ask(peer);
      }
    }
    consider();
  }

  private void ask(Broker peer) {
    calls.call(
        peer.address(),
        new GetWatermarks(requireNonNull(rosterPeers.cluster()), identity.disk()),
        PATIENCE,
        result -> {
          asking.remove(peer.id());
          if (result instanceof Result.Ok<GetWatermarks.PeerView>(var seen)) {
            hear(seen);
          }
          consider();
        });
  }

  private void hear(GetWatermarks.PeerView seen) {
    dueAgain.remove(seen.peer());
    if (answered.add(seen.peer())) {
      loop.schedule(SECOND_THOUGHTS, () -> dueAgain.add(seen.peer()));
    }
    if (state != State.REFUTED && seen.watermarks().stream().anyMatch(identity::isBehind)) {
      state = State.REFUTED;
      onOldDisk.accept(
          "This data directory is an old copy, or its journal has lost its end: broker %s saw disk %s flush more."
              .formatted(seen.peer(), identity.disk()));
    }
  }

  private void consider() {
    if (state == State.ASKING && rosterPeers.isMajority(answered)) {
      state = State.WAITING;
      loop.schedule(GRACE, this::clear);
    }
    if (asking.isEmpty()) {
      clear();
    }
  }

  private void clear() {
    if (state == State.WAITING) {
      state = State.CLEARED;
      listeners.forEach(Runnable::run);
    }
  }
}
