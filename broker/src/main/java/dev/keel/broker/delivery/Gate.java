package dev.keel.broker.delivery;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.FetchClaim;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.VnodeRequest.ConfirmFetches;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Asks coordinators whether members may have the batches that are ready for them. A batch's records
 * are fixed before the question is sent, and the coordinator answers only after a quorum round that
 * began once the question arrived. So nothing is released under a token that was already stale.
 */
final class Gate {
  /** Long enough for an election. After it, the member had better try another broker. */
  private static final Duration LIMIT = Duration.ofSeconds(1);

  /**
   * A question takes no more claims once their keys have this many steps, so that it fits in a
   * frame.
   */
  private static final int FULL_STEPS = 3000;

  private static final Duration PAUSE = Duration.ofMillis(25);

  /** For each vnode. So a coordinator that is slow gets larger questions, and not more of them. */
  private static final int MAX_UNANSWERED = 2;

  private record Asker(FetchClaim claim, long sinceNanos, Callback<Boolean> done) {}

  /** A stream has one claim at most, which bounds these. */
  private static final class Line {
    final Deque<Asker> waiting = new ArrayDeque<>();
    int unanswered;
  }

  private final Loop loop;
  private final VnodeRouter router;
  private final Deferred asking;
  private final Map<VnodeId, Line> lines = new HashMap<>();
  private final SequencedSet<VnodeId> due = new LinkedHashSet<>();
  private final List<Runnable> pausing = new ArrayList<>();

  Gate(Loop loop, VnodeRouter router) {
    this.loop = loop;
    this.router = router;
    this.asking = new Deferred(loop, this::askAll);
  }

  /** If the batch may go, {@code done} hears whether a permit comes with it. */
  void confirm(FetchClaim claim, Callback<Boolean> done) {
    VnodeId vnode = router.ring().ownerOf(claim.memberRef().group().value());
    lines
        .computeIfAbsent(vnode, unused -> new Line())
        .waiting
        .add(new Asker(claim, loop.nanoTime(), done));
    askSoon(vnode);
  }

  /** Those who must ask again do so together, and so share their questions. */
  void afterPause(Runnable again) {
    pausing.add(again);
    if (pausing.size() == 1) {
      loop.schedule(
          PAUSE,
          () -> {
            List<Runnable> rested = List.copyOf(pausing);
            pausing.clear();
            rested.forEach(Runnable::run);
          });
    }
  }

  private void askSoon(VnodeId vnode) {
    due.add(vnode);
    asking.request();
  }

  private void askAll() {
    while (!due.isEmpty()) {
      VnodeId vnode = due.removeFirst();
      Line line = requireNonNull(lines.get(vnode));
      while (!line.waiting.isEmpty() && line.unanswered < MAX_UNANSWERED) {
        ask(vnode, line);
      }
    }
  }

  private void ask(VnodeId vnode, Line line) {
    List<Asker> askers = new ArrayList<>();
    List<FetchClaim> claims = new ArrayList<>();
    for (int steps = 0; steps < FULL_STEPS && !line.waiting.isEmpty(); ) {
      askers.add(line.waiting.remove());
      claims.add(askers.getLast().claim());
      steps += claims.getLast().keys().membership().size();
    }
    line.unanswered++;
    router.call(
        new ConfirmFetches(vnode, claims),
        LIMIT,
        result -> {
          line.unanswered--;
          for (int i = 0; i < askers.size(); i++) {
            askers.get(i).done().complete(verdictOn(i, result));
          }
          if (result instanceof Result.Failed<ConfirmFetches.Decisions>) {
            turnAway(line, verdictOn(0, result));
          }
          if (!line.waiting.isEmpty()) {
            askSoon(vnode);
          }
        });
  }

  /** Those who have waited long behind a question that failed are not made to wait out another. */
  private void turnAway(Line line, Result<Boolean> refusal) {
    long longAgo = loop.nanoTime() - LIMIT.toNanos() / 2;
    while (!line.waiting.isEmpty() && line.waiting.element().sinceNanos() - longAgo < 0) {
      line.waiting.remove().done().complete(refusal);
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
