package dev.keel.broker.cluster.tenure;

import dev.keel.broker.identity.LocalTenure;
import dev.keel.broker.liveness.RosterPeers;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ContinuityProof;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest.HoldProof;
import dev.keel.protocol.wire.ClusterRequest.TakeProof;
import dev.keel.runtime.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves continuity proofs between a stopping broker and a running peer, in both roles.
 *
 * <p>A proof travels only in the reply to {@link TakeProof}, whose sender has deleted it. A request
 * may be repeated but a reply is not, so a proof can be lost on the way, and never doubled.
 */
public final class ProofHandover {
  private static final Logger LOG = LoggerFactory.getLogger(ProofHandover.class);

  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** After this the broker stops, with its proof wherever it is. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);

  private static final Failure NOT_HERE =
      Failure.refused(ErrorCode.CONFLICT, "This broker has no such proof to give.");

  private final Loop loop;
  private final LocalTenure tenure;
  private final MemberList members;
  private final RosterPeers rosterPeers;
  private final TimedCalls calls;
  private @Nullable BrokerId invited;
  private boolean surrendered;

  public ProofHandover(
      Loop loop,
      LocalTenure tenure,
      MemberList members,
      RosterPeers rosterPeers,
      TimedCalls calls) {
    this.loop = loop;
    this.tenure = tenure;
    this.members = members;
    this.rosterPeers = rosterPeers;
    this.calls = calls;
  }

  /** Leaves this broker's proof with a peer that is not stopping, if there is one. */
  public void leave(Runnable mayStop) {
    if (members.self().tenure() == null) {
      mayStop.run();
      return;
    }
    var ended = new AtomicBoolean();
    Runnable end =
        () -> {
          if (!ended.getAndSet(true)) {
            invited = null;
            mayStop.run();
          }
        };
    loop.schedule(HANDOVER_TIMEOUT, end);
    invite(candidates().iterator(), end);
  }

  /** Whether another process may be using this tenure by now. */
  public boolean hasSurrendered() {
    return surrendered;
  }

  public void hold(HoldProof request, Callback<Done> done) {
    if (members.self().condition().stopping()) {
      done.refuse(ErrorCode.UNAVAILABLE, "This broker is stopping too.");
    } else {
      fetch(request.owner(), request.owner().disk(), done);
    }
  }

  public void give(TakeProof request, Callback<ContinuityProof> done) {
    Consumer<Optional<ContinuityProof>> reply =
        proof -> proof.ifPresentOrElse(done::ok, () -> done.fail(NOT_HERE));
    if (!request.disk().equals(members.self().disk())) {
      reply.accept(tenure.proofs().take(request.disk()));
    } else if (request.taker().equals(invited) && !surrendered) {
      surrendered = true;
      tenure.surrender(reply);
    } else {
      done.fail(NOT_HERE);
    }
  }

  /** Moves a disk's proof from another broker's run directory into this one's. */
  void fetch(Broker from, DiskId disk, Callback<Done> done) {
    calls.call(
        from.address(),
        new TakeProof(disk, members.self().broker().id()),
        CALL_TIMEOUT,
        result -> done.complete(result.then(this::keep)));
  }

  private Result<Done> keep(ContinuityProof proof) {
    try {
      tenure.proofs().put(proof);
      return Result.ok(Done.DONE);
    } catch (UncheckedIOException unusable) {
      LOG.warn("A continuity proof is lost. {}", unusable.getMessage());
      return Result.failed(NOT_HERE);
    }
  }

  private void invite(Iterator<Broker> peers, Runnable end) {
    if (surrendered || !peers.hasNext()) {
      end.run();
      return;
    }
    Broker peer = peers.next();
    invited = null;
    tenure.noteHolder(
        peer.id(),
        () -> {
          invited = peer.id();
          calls.call(
              peer.address(),
              new HoldProof(members.self().broker()),
              CALL_TIMEOUT,
              result -> invite(peers, end));
        });
  }

  /** Those of other zones come first, since a zone's machines are often rebooted together. */
  private List<Broker> candidates() {
    Zone zone = members.self().broker().zone();
    List<Broker> peers = new ArrayList<>(rosterPeers.others());
    peers.removeIf(peer -> !isStaying(peer));
    Collections.shuffle(peers, loop.random());
    peers.sort(Comparator.comparing(peer -> Objects.equals(peer.zone(), zone)));
    return peers;
  }

  private boolean isStaying(Broker peer) {
    MemberState state = members.of(peer.disk());
    return state != null && members.isAlive(peer.disk()) && !state.condition().stopping();
  }
}
