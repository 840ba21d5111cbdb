package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.wire.VnodeRequest;
import java.util.List;
import java.util.function.BiFunction;

/** Gathers a listing from every vnode, and starts again if one has been split. */
final class NameListing<R> {
  private static final int MAX_ATTEMPTS = 24;

  private final ClientSession session;
  private final BiFunction<VnodeId, Long, VnodeRequest<R>> request;
  private final Callback<List<R>> done;
  private int failures;

  /** {@code request} is made for a vnode and the last hash of its arc. */
  NameListing(
      ClientSession session,
      BiFunction<VnodeId, Long, VnodeRequest<R>> request,
      Callback<List<R>> done) {
    this.session = session;
    this.request = request;
    this.done = done;
  }

  void begin() {
    session.view(done.delegateFailure(this::gather));
  }

  private void gather(ClusterView view) {
    Ring ring = view.map().ring();
    Gather.<Vnode, R>all(
        ring.vnodes(),
        (vnode, listed) -> session.call(request.apply(vnode.id(), ring.lastHashOf(vnode)), listed),
        Callback.of(done::ok, this::retryIfSplit));
  }

  private void retryIfSplit(Failure failure) {
    if (failure.code() != ErrorCode.NOT_LEADER) {
      done.fail(failure);
    } else if (++failures == MAX_ATTEMPTS) {
      done.refuse(ErrorCode.UNAVAILABLE, "Vnodes are being split: try again.");
    } else {
      session
          .retries()
          .after(failures, () -> session.freshView(done.delegateFailure(this::gather)));
    }
  }
}
