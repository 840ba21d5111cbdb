package dev.keel.broker.liveness;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.rpc.ConnectionPool;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Holds each request until a quorum of a small roster has answered an echo that was sent after the
 * request arrived. So a minority refuses from its first instant. Requests keep their order, and
 * those that arrive during one round share the next. Each loop has one.
 */
public final class QuorumGate {
  /** Whom to ask, and which of them are enough. Any loop may use it. */
  record Quorum(List<Broker> others, Predicate<Set<BrokerId>> isReachedBy) {}

  private record Held(Callback<?> done, Runnable serve) {}

  private final class Round {
    private final Quorum quorum;
    private final List<Held> held;
    private final Set<BrokerId> answered = new HashSet<>();
    private final Set<BrokerId> possible = new HashSet<>();
    private boolean over;

    Round(Quorum quorum, List<Held> held) {
      this.quorum = quorum;
      this.held = held;
    }

    void begin() {
      quorum.others().forEach(peer -> possible.add(peer.id()));
      for (Broker peer : quorum.others()) {
        peers.call(peer.disk(), new Request.Echo(), result -> note(peer.id(), result));
      }
    }

    private void note(BrokerId peer, Result<?> result) {
      if (result instanceof Result.Ok) {
        answered.add(peer);
      } else {
        possible.remove(peer);
      }
      boolean reached = quorum.isReachedBy().test(answered);
      if (!over && (reached || !quorum.isReachedBy().test(possible))) {
        over = true;
        end(held, reached);
      }
    }
  }

  private final MajorityProof proof;
  private final ConnectionPool peers;
  private List<Held> next = new ArrayList<>();
  private boolean asking;

  public QuorumGate(MajorityProof proof, ConnectionPool peers) {
    this.proof = proof;
    this.peers = peers;
  }

  /** Runs {@code serve}, or else refuses {@code done}. */
  public void pass(Callback<?> done, Runnable serve) {
    if (!asking && proof.quorumToAsk() == null) {
      serve.run();
      return;
    }
    next.add(new Held(done, serve));
    if (!asking) {
      beginRound();
    }
  }

  private void beginRound() {
    List<Held> held = next;
    next = new ArrayList<>();
    asking = true;
    Quorum quorum = proof.quorumToAsk();
    if (quorum == null) {
      end(held, true);
    } else {
      new Round(quorum, held).begin();
    }
  }

  private void end(List<Held> held, boolean reached) {
    for (Held request : held) {
      if (reached) {
        request.serve().run();
      } else {
        request.done().fail(MajorityProof.EXPIRED);
      }
    }
    asking = false;
    if (!next.isEmpty()) {
      beginRound();
    }
  }
}
