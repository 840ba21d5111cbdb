package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RootStatus;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Queries the root and every vnode in parallel, so that leaderless vnodes cost one timeout in all.
 * The client may reach both sides of a partition, and the status tells of only one.
 */
final class ClusterStatusQuery {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final ClientSession session;
  private final ClusterView view;
  private final Callback<ClusterStatus> done;
  private @Nullable RootStatus root;
  private Result<List<VnodeStatus>> answers = Result.ok(List.of());
  private int partsAwaited = 2;

  ClusterStatusQuery(ClientSession session, ClusterView view, Callback<ClusterStatus> done) {
    this.session = session;
    this.view = view;
    this.done = done;
  }

  void begin() {
    VnodeRouter router = session.router();
    router.call(VnodeId.ROOT, new Request.InspectRoot(), TIMEOUT, this::rootAnswered);
    Gather.<Vnode, VnodeStatus>each(
        view.map().ring().vnodes(),
        (vnode, inspected) -> router.call(new VnodeRequest.Inspect(vnode.id()), TIMEOUT, inspected),
        results -> vnodesAnswered(Gather.valuesUnlessDenied(results)));
  }

  private void rootAnswered(Result<RootStatus> result) {
    root = result instanceof Result.Ok<RootStatus>(var status) ? status : null;
    partAnswered();
  }

  private void vnodesAnswered(Result<List<VnodeStatus>> result) {
    answers = result;
    partAnswered();
  }

  private void partAnswered() {
    if (--partsAwaited == 0) {
      done.<List<VnodeStatus>>delegateFailure(this::report).complete(answers);
    }
  }

  private void report(List<VnodeStatus> vnodes) {
    Optional<DiskId> acrossPartition =
        vnodes.stream()
            .map(vnode -> vnode.leader().leader())
            .filter(leader -> !view.isUp(leader))
            .findFirst();
    if (view.inMinority() && acrossPartition.isPresent()) {
      session.freshViewFrom(
          acrossPartition.get(), done.delegateFailure(side -> reportSideOf(side, vnodes)));
    } else {
      reportSideOf(view, vnodes);
    }
  }

  /**
   * A leader that the view's broker cannot reach is on the other side, so its answer is left out.
   */
  private void reportSideOf(ClusterView side, List<VnodeStatus> vnodes) {
    done.ok(
        new ClusterStatus(
            side,
            side.inMinority() ? null : root,
            vnodes.stream().filter(vnode -> side.isUp(vnode.leader().leader())).toList()));
  }
}
