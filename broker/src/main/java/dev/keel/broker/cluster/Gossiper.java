package dev.keel.broker.cluster;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Gossip;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Rumor;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Puts this broker's beliefs into messages, and takes in what the messages of others say. */
final class Gossiper {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Beliefs beliefs;
  private final SavedMap saved;
  private final TimedCalls calls;
  private boolean pulling;

  Gossiper(Beliefs beliefs, SavedMap saved, TimedCalls calls) {
    this.beliefs = beliefs;
    this.saved = saved;
    this.calls = calls;
  }

  /** Trades news with a broker, and answers whether that very disk replied in time. */
  void ping(Broker peer, Duration patience, Consumer<Boolean> reached) {
    call(
        peer.address(),
        new ClusterRequest.Ping(newsFor(peer.disk())),
        patience,
        Callback.of(
            reply -> reached.accept(reply.sender().disk().equals(peer.disk())),
            failure -> reached.accept(false)));
  }

  /** Trades news with whoever is at an address. */
  void hail(Address address, Callback<Gossip> done) {
    call(address, new ClusterRequest.Ping(gossip(List.of(), List.of())), PATIENCE, done);
  }

  /** Trades all that each side believes. */
  void exchange(Address address, Callback<Gossip> done) {
    call(address, new ClusterRequest.Exchange(everything()), PATIENCE, done);
  }

  /** An exchange that is refused by any broker that already has a cluster. */
  void canvass(Address address, Callback<Gossip> done) {
    call(address, new ClusterRequest.Canvass(everything()), PATIENCE, done);
  }

  Result<Gossip> answerPing(Gossip gossip) {
    return hear(gossip).map(heard -> newsFor(heard.sender().disk()));
  }

  Result<Gossip> answerExchange(Gossip gossip) {
    return hear(gossip).map(heard -> everything());
  }

  private void call(
      Address address, ClusterRequest<Gossip> request, Duration patience, Callback<Gossip> done) {
    calls.call(address, request, patience, reply -> done.complete(reply.then(this::hear)));
  }

  /** A broker always learns what is believed of it, so that it can refute it in its reply. */
  private Gossip newsFor(DiskId listener) {
    List<Rumor> rumors =
        Stream.concat(beliefs.tellRumors().stream(), Stream.ofNullable(beliefs.of(listener)))
            .toList();
    return gossip(rumors, beliefs.tellLeaders());
  }

  private Gossip everything() {
    return gossip(beliefs.all(), beliefs.leaders());
  }

  private Gossip gossip(List<Rumor> rumors, List<LeaderHint> leaders) {
    return new Gossip(saved.cluster(), saved.epoch(), beliefs.self(), rumors, leaders);
  }

  /**
   * Rumors pass only within one cluster, or among brokers that have none. Otherwise a new broker
   * with a seed in each of two clusters would carry the members of one into the other.
   */
  private Result<Gossip> hear(Gossip gossip) {
    ClusterId ours = saved.cluster();
    ClusterId theirs = gossip.cluster();
    if (Objects.equals(ours, theirs)) {
      beliefs.meet(gossip.sender());
      gossip.rumors().forEach(beliefs::hear);
      gossip.leaders().forEach(beliefs::hear);
    } else if (ours != null && theirs != null) {
      return Result.refused(
          ErrorCode.WRONG_CLUSTER, "This broker is of cluster " + ours + ", not " + theirs + ".");
    }
    if (theirs != null && saved.wants(theirs, gossip.epoch())) {
      pullMap(gossip.sender().address());
    }
    return Result.ok(gossip);
  }

  private void pullMap(Address from) {
    if (pulling) {
      return;
    }
    pulling = true;
    calls.call(
        from,
        new ClusterRequest.PullMap(),
        PATIENCE,
        result -> {
          pulling = false;
          if (result instanceof Result.Ok<ClusterMap>(var map)) {
            adopt(map, from);
          }
        });
  }

  private void adopt(ClusterMap map, Address from) {
    if (saved.isSpokenFor()) {
      saved.offer(map);
    } else {
      // Whatever the cluster said before this broker belonged to it went unheard.
      saved.offer(map, () -> exchange(from, Callback.ignore()));
    }
  }
}
