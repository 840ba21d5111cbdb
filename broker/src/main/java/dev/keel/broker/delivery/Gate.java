package dev.keel.broker.delivery;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.Claim;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.VnodeRequest.Confirm;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks coordinators whether members may have the batches that are ready for them. A batch's records
 * are fixed before the question is sent, and the coordinator answers only after a quorum round that
 * began once the question arrived. So nothing is released under a token that was already stale.
 */
final class Gate {
  /** Long enough for an election. After it, the member had better try another broker. */
  private static final Duration LIMIT = Duration.ofMillis(1500);

  /** A question is sent once its claims' keys have this many steps, so that it fits in a frame. */
  private static final int FULL_STEPS = 3000;

  private static final class Question {
    final List<Claim> claims = new ArrayList<>();
    final List<Callback<Done>> askers = new ArrayList<>();
    int steps;
  }

  private final Router router;
  private final Deferred asking;
  private final Map<VnodeId, Question> unasked = new LinkedHashMap<>();

  Gate(Loop loop, Router router) {
    this.router = router;
    this.asking = new Deferred(loop, () -> List.copyOf(unasked.keySet()).forEach(this::ask));
  }

  void confirm(Claim claim, Callback<Done> done) {
    VnodeId vnode = router.ring().ownerOf(claim.seat().group().value());
    Question question = unasked.computeIfAbsent(vnode, unused -> new Question());
    question.claims.add(claim);
    question.askers.add(done);
    question.steps += claim.keys().marks().size();
    if (question.steps >= FULL_STEPS) {
      ask(vnode);
    } else {
      asking.request();
    }
  }

  private void ask(VnodeId vnode) {
    Question question = requireNonNull(unasked.remove(vnode));
    router.call(
        new Confirm(vnode, question.claims),
        LIMIT,
        result -> {
          for (int i = 0; i < question.askers.size(); i++) {
            Failure refusal =
                switch (result) {
                  case Result.Ok<Confirm.Verdicts>(var verdicts) -> verdicts.refusals().get(i);
                  case Result.Failed<Confirm.Verdicts>(var failure) ->
                      failure.withOutcome(Outcome.REFUSED);
                };
            question
                .askers
                .get(i)
                .complete(refusal == null ? Result.ok(Done.DONE) : Result.failed(refusal));
          }
        });
  }
}
