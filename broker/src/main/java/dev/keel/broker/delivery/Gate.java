package dev.keel.broker.delivery;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.limits.GateTimings;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.FetchClaim;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.VnodeRequest.ConfirmFetches;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.VnodeRouter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Refuses stale fetches: asks each group's coordinator whether a member may have the batch that is
 * ready for it. A batch's records are fixed before the request is sent, and the coordinator answers
 * only after a ReadIndex round that began once the request arrived. So no batch is delivered under
 * a token that was already stale.
 */
final class Gate {

  /**
   * A request takes no more claims once their keys have this many steps, so that it fits in a
   * frame.
   */
  private static final int MAX_STEPS_PER_REQUEST = 3000;

  /** For each vnode. So a slow coordinator gets larger requests, and not more of them. */
  private static final int MAX_IN_FLIGHT = 2;

  private record PendingClaim(FetchClaim claim, long sinceNanos, Callback<Boolean> done) {}

  /** One vnode's claims. A stream has one claim at most, which bounds the queue. */
  private static final class ClaimQueue {
    final Deque<PendingClaim> waiting = new ArrayDeque<>();
    int inFlight;
  }

  private final Loop loop;
  private final VnodeRouter router;
  private final Deferred sending;
  private final Map<VnodeId, ClaimQueue> queues = new HashMap<>();
  private final SequencedSet<VnodeId> due = new LinkedHashSet<>();
  private final List<Runnable> retries = new ArrayList<>();

  Gate(Loop loop, VnodeRouter router) {
    this.loop = loop;
    this.router = router;
    this.sending = new Deferred(loop, this::sendAll);
  }

  /** Succeeds if the batch may be delivered, with whether a permit is granted too. */
  void confirm(FetchClaim claim, Callback<Boolean> done) {
    VnodeId vnode = router.ring().ownerOf(claim.memberRef().group().value());
    queues
        .computeIfAbsent(vnode, unused -> new ClaimQueue())
        .waiting
        .add(new PendingClaim(claim, loop.nanoTime(), done));
    scheduleSend(vnode);
  }

  /** Retries run together after a delay, so that they share requests. */
  void retryLater(Runnable again) {
    retries.add(again);
    if (retries.size() == 1) {
      loop.schedule(
          GateTimings.RETRY_DELAY,
          () -> {
            List<Runnable> ready = List.copyOf(retries);
            retries.clear();
            ready.forEach(Runnable::run);
          });
    }
  }

  private void scheduleSend(VnodeId vnode) {
    due.add(vnode);
    sending.request();
  }

  private void sendAll() {
    while (!due.isEmpty()) {
      VnodeId vnode = due.removeFirst();
      ClaimQueue claimQueue = requireNonNull(queues.get(vnode));
      while (!claimQueue.waiting.isEmpty() && claimQueue.inFlight < MAX_IN_FLIGHT) {
        send(vnode, claimQueue);
      }
    }
  }

  private void send(VnodeId vnode, ClaimQueue claimQueue) {
    List<PendingClaim> pending = new ArrayList<>();
    List<FetchClaim> claims = new ArrayList<>();
    for (int steps = 0; steps < MAX_STEPS_PER_REQUEST && !claimQueue.waiting.isEmpty(); ) {
      pending.add(claimQueue.waiting.remove());
      claims.add(pending.getLast().claim());
      steps += claims.getLast().keys().membership().size();
    }
    claimQueue.inFlight++;
    router.call(
        new ConfirmFetches(vnode, claims),
        GateTimings.REQUEST_TIMEOUT,
        result -> {
          claimQueue.inFlight--;
          for (int i = 0; i < pending.size(); i++) {
            pending.get(i).done().complete(verdictOn(i, result));
          }
          if (result instanceof Result.Failed<ConfirmFetches.Decisions>) {
            failOldClaims(claimQueue, verdictOn(0, result));
          }
          if (!claimQueue.waiting.isEmpty()) {
            scheduleSend(vnode);
          }
        });
  }

  /**
   * Fails the claims that have waited long behind a failed request, rather than risk a second
   * timeout.
   */
  private void failOldClaims(ClaimQueue claimQueue, Result<Boolean> refusal) {
    long longAgo = loop.nanoTime() - GateTimings.REQUEST_TIMEOUT.toNanos() / 2;
    while (!claimQueue.waiting.isEmpty()
        && claimQueue.waiting.element().sinceNanos() - longAgo < 0) {
      claimQueue.waiting.remove().done().complete(refusal);
    }
  }

  private static Result<Boolean> verdictOn(int index, Result<ConfirmFetches.Decisions> result) {
    return switch (result) {
      case Result.Ok<ConfirmFetches.Decisions>(var decisions) -> {
        Failure refusal = decisions.refusals().get(index);
        yield refusal == null
            ? Result.ok(!decisions.withoutPermit().contains(index))
            : Result.failed(refusal);
      }
      case Result.Failed<ConfirmFetches.Decisions>(var failure) ->
          Result.failed(failure.withOutcome(Outcome.REFUSED));
    };
  }
}
