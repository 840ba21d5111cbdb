package dev.keel.broker.group;

import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.VnodeRequest.RevokePermits;
import dev.keel.runtime.Loop;
import dev.keel.runtime.TurnBatcher;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Batches a turn's permit revocations into one request for each topic's vnode. */
final class RevocationBatcher {
  private static final int MAX_BATCH_SIZE = 1_000;

  /** Time enough to pull the map in which a vnode has been split. */
  private static final Duration AFTER_A_SPLIT = Duration.ofMillis(20);

  private record PendingRevocation(
      RevokePermits.GroupTopic readers, long topicHash, Callback<Done> done) {}

  private final Loop loop;
  private final VnodeRouter router;
  private final TurnBatcher<VnodeId, PendingRevocation> batcher;

  RevocationBatcher(Loop loop, VnodeRouter router) {
    this.loop = loop;
    this.router = router;
    this.batcher = new TurnBatcher<>(loop, MAX_BATCH_SIZE, this::send);
  }

  void revoke(GroupName group, SubscribedTopic subscribedTopic, Callback<Done> done) {
    add(
        new PendingRevocation(
            new RevokePermits.GroupTopic(group, subscribedTopic.layout().id()),
            Ring.hashOf(subscribedTopic.topic().value()),
            done));
  }

  private void add(PendingRevocation revocation) {
    batcher.add(router.ring().at(revocation.topicHash()).id(), revocation);
  }

  /** Resends the unfinished revocations. Each reply finishes at least one, so this terminates. */
  private void send(VnodeId vnode, List<PendingRevocation> asked) {
    router.call(
        new RevokePermits(
            vnode,
            asked.stream().map(PendingRevocation::readers).toList(),
            asked.stream().mapToLong(PendingRevocation::topicHash).max().orElseThrow()),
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
            failure -> {
              if (failure.redirectsFrom(vnode)) {
                loop.schedule(AFTER_A_SPLIT, () -> asked.forEach(this::add));
              } else {
                asked.forEach(pendingRevocation -> pendingRevocation.done().fail(failure));
              }
            }));
  }
}
