package dev.keel.broker.segment;

import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.FollowerTenure;
import dev.keel.protocol.wire.VnodeRequest.AdmitFollowers;
import dev.keel.runtime.TurnBatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks the vnodes to admit the followers' new tenures that this broker's writers have caught up.
 * Those of a short while go in one request for each vnode.
 */
final class FollowerAdmissionRequests {
  private static final Duration LINGER = Duration.ofMillis(20);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_BATCH_SIZE = 500;

  private record Pending(FollowerProgress follower, Tenure tenure) {
    String topic() {
      return follower.writer.topic().value();
    }

    FollowerTenure describe() {
      return new FollowerTenure(follower.writer.segment().id(), follower.replicator.disk(), tenure);
    }
  }

  private final DataContext context;
  private final TurnBatcher<VnodeId, Pending> batches;
  private final List<Pending> lingering = new ArrayList<>();

  FollowerAdmissionRequests(DataContext context) {
    this.context = context;
    this.batches = new TurnBatcher<>(context.loop(), MAX_BATCH_SIZE, this::send);
  }

  /** Asks until the vnode answers, or the writer has done with the follower. */
  void add(FollowerProgress follower) {
    enqueue(new Pending(follower, follower.tenure()));
  }

  private void enqueue(Pending pending) {
    lingering.add(pending);
    if (lingering.size() == 1) {
      context.loop().schedule(LINGER, this::batchAll);
    }
  }

  private void batchAll() {
    lingering.stream()
        .filter(each -> !each.follower().removed)
        .forEach(each -> batches.add(context.router().ring().ownerOf(each.topic()), each));
    lingering.clear();
  }

  private void send(VnodeId vnode, List<Pending> batch) {
    long lastHash = batch.stream().mapToLong(each -> Ring.hashOf(each.topic())).max().orElseThrow();
    context
        .router()
        .call(
            new AdmitFollowers(vnode, lastHash, batch.stream().map(Pending::describe).toList()),
            REQUEST_TIMEOUT,
            Callback.of(
                refusals -> onAnswer(batch, refusals), failure -> batch.forEach(this::enqueue)));
  }

  private static void onAnswer(List<Pending> batch, AdmitFollowers.Refusals refusals) {
    for (int i = 0; i < batch.size(); i++) {
      Pending pending = batch.get(i);
      pending.follower().onAdmissionAnswered(pending.tenure(), !refusals.indexes().contains(i));
    }
  }
}
