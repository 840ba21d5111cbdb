package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.VnodeRecoveryPlan;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Recovers vnodes that have lost their majorities for good. */
public final class VnodeRecoveries {
  /** Long enough for a broker that fails meanwhile to be lost. */
  private static final Duration TIMEOUT = Duration.ofSeconds(100);

  private static final Failure UNFINISHED =
      Failure.unknown(
          ErrorCode.UNAVAILABLE,
          "The recovery is ordered, and goes on by itself. It waits for every broker that is not lost: watch keel cluster status.");

  private final ClientSession session;

  VnodeRecoveries(ClientSession session) {
    this.session = session;
  }

  /** Changes nothing. It is refused unless the vnode can be recovered now. */
  public CompletableFuture<VnodeRecoveryPlan> plan(VnodeId vnode) {
    return session.submit(done -> askRoot(new Request.RecoverVnode(vnode, null), done));
  }

  /** Accepts the loss, and completes once the plan's vnodes serve again. */
  public CompletableFuture<List<VnodeStatus>> carryOut(VnodeRecoveryPlan plan) {
    return session.submit(
        done ->
            askRoot(
                new Request.RecoverVnode(plan.vnodes().getFirst(), plan),
                done.delegateFailure(
                    ordered -> Gather.all(plan.vnodes(), this::awaitServing, done))));
  }

  /** Confirms the retention that a recovery found. It is refused if the settings have changed. */
  public CompletableFuture<Done> resumeRetention(TopicDescription seen) {
    var request = new TopicRequest.ResumeRetention(seen.name(), seen.id(), seen.settingsVersion());
    return session.submit(done -> session.call(request, done));
  }

  private void askRoot(Request.RecoverVnode request, Callback<VnodeRecoveryPlan> done) {
    session.freshView(
        done.delegateFailure(
            view ->
                session.router().call(VnodeId.ROOT, request, ClientSession.REQUEST_TIMEOUT, done)));
  }

  private void awaitServing(VnodeId vnode, Callback<VnodeStatus> done) {
    session
        .router()
        .call(
            vnode,
            new VnodeRequest.Inspect(vnode),
            TIMEOUT,
            Callback.of(done::ok, failure -> done.fail(UNFINISHED)));
  }
}
