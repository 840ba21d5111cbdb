package dev.keel.broker.group;

import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.VnodeRequest.RevokePermits;
import dev.keel.runtime.Loop;
import dev.keel.runtime.TurnBatcher;
import dev.keel.runtime.rpc.VnodeRouter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Batches a turn's permit revocations into one request for each topic's vnode. */
final class RevocationBatcher {
  private static final int MAX_BATCH_SIZE = 1_000;

  private record PendingRevocation(RevokePermits.GroupTopic readers, Callback<Done> done) {}

  private final VnodeRouter router;
  private final TurnBatcher<VnodeId, PendingRevocation> batcher;

  RevocationBatcher(Loop loop, VnodeRouter router) {
    this.router = router;
    this.batcher = new TurnBatcher<>(loop, MAX_BATCH_SIZE, this::send);
  }

  void revoke(GroupName group, SubscribedTopic subscribedTopic, Callback<Done> done) {
    batcher.add(
        router.ring().ownerOf(subscribedTopic.topic().value()),
        new PendingRevocation(
            new RevokePermits.GroupTopic(group, subscribedTopic.layout().id()), done));
  }

  /** Resends the unfinished revocations. Each reply finishes at least one, so this terminates. */
  private void send(VnodeId vnode, List<PendingRevocation> asked) {
    router.call(
        new RevokePermits(vnode, asked.stream().map(PendingRevocation::readers).toList()),
        RequestWaits.PERMIT_REVOCATION,
        Callback.of(
            answer -> {
              Set<Integer> ended = new HashSet<>(answer.indexes());
              List<PendingRevocation> rest = new ArrayList<>();
              for (int i = 0; i < asked.size(); i++) {
                if (ended.contains(i)) {
                  asked.get(i).done().ok(Done.DONE);
                } else {
                  rest.add(asked.get(i));
                }
              }
              if (!rest.isEmpty()) {
                send(vnode, rest);
              }
            },
            failure -> asked.forEach(pendingRevocation -> pendingRevocation.done().fail(failure))));
  }
}
