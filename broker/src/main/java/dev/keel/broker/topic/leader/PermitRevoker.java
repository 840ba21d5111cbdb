package dev.keel.broker.topic.leader;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest.DropPermits;
import dev.keel.protocol.wire.VnodeRequest.RevokePermits;
import dev.keel.runtime.Timer;
import dev.keel.runtime.TurnBatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Revokes groups' permits at the writers of a topic. Each writer confirms that it has dropped the
 * permits, or its segment is sealed. Where a seal cannot finish, one fenced replica is enough: a
 * permit covers only records that every follower accepted before its fence.
 */
final class PermitRevoker {
  /** How long a finished revocation waits for the rest of its request, to share one reply. */
  private static final Duration REPLY_LINGER = Duration.ofMillis(30);

  private static final int MAX_BATCH_SIZE = 1_000;

  private record PendingDrop(GroupName group, Callback<Done> done) {}

  private final TopicContext context;
  private final SegmentSealer sealer;
  private final TurnBatcher<DiskId, PendingDrop> pendingDrops;

  PermitRevoker(TopicContext context, SegmentSealer sealer) {
    this.context = context;
    this.sealer = sealer;
    this.pendingDrops = new TurnBatcher<>(context.loop(), MAX_BATCH_SIZE, this::sendDropPermits);
  }

  /** A topic whose revocation is stuck delays no other: the reply omits it. */
  void revoke(List<RevokePermits.GroupTopic> all, Callback<RevokePermits.Revoked> done) {
    PartialReply partialReply = new PartialReply(done);
    Gather.<Integer, Done>all(
        IntStream.range(0, all.size()).boxed().toList(),
        (index, revoked) ->
            revoke(
                all.get(index),
                revoked.delegateFailure(
                    ended -> {
                      partialReply.add(index);
                      revoked.ok(ended);
                    })),
        partialReply::close);
  }

  private void revoke(RevokePermits.GroupTopic readers, Callback<Done> done) {
    Topic topic = context.topics().find(readers.topic());
    if (topic == null) {
      done.ok(Done.DONE);
      return;
    }
    Gather.<ActiveRange, Done>all(
        List.copyOf(topic.ranges()),
        (range, ended) -> revoke(readers.group(), topic, range, ended),
        done.delegateFailure(all -> done.ok(Done.DONE)));
  }

  private void revoke(GroupName group, Topic topic, ActiveRange range, Callback<Done> done) {
    if (context.replicas().isDown(range.writer())) {
      seal(topic, range, done);
    } else {
      pendingDrops.add(
          range.writer(),
          new PendingDrop(group, Callback.of(done::ok, failure -> seal(topic, range, done))));
    }
  }

  private void sendDropPermits(DiskId writer, List<PendingDrop> batch) {
    context
        .replicas()
        .call(
            writer,
            new DropPermits(batch.stream().map(PendingDrop::group).distinct().toList()),
            result -> batch.forEach(pendingDrop -> pendingDrop.done().complete(result)));
  }

  /**
   * A roll also reports success when a concurrent seal has failed, so the state is checked again.
   */
  private void seal(Topic topic, ActiveRange range, Callback<Done> done) {
    if (isSealedOrFenced(topic, range)) {
      done.ok(Done.DONE);
    } else {
      Mark.REVOCATION_SEALS_OUT_A_WRITER.reach();
      sealer.roll(
          topic,
          range,
          SealReason.WRITER_FAILED,
          Callback.of(
              changed -> seal(topic, range, done),
              failure ->
                  done.complete(
                      isSealedOrFenced(topic, range)
                          ? Result.ok(Done.DONE)
                          : Result.failed(failure))));
    }
  }

  private boolean isSealedOrFenced(Topic topic, ActiveRange range) {
    return !context.topics().isActive(topic, range) || sealer.hasFencedAReplicaOf(range);
  }

  /** Sent once: soon after the first revocation finishes, or when all have finished or failed. */
  private final class PartialReply {
    private final Callback<RevokePermits.Revoked> done;
    private final List<Integer> ended = new ArrayList<>();
    private @Nullable Timer lingerTimer;
    private boolean sent;

    PartialReply(Callback<RevokePermits.Revoked> done) {
      this.done = done;
    }

    void add(int index) {
      ended.add(index);
      if (lingerTimer == null) {
        lingerTimer = context.loop().schedule(REPLY_LINGER, this::send);
      }
    }

    void close(Result<List<Done>> outcome) {
      if (lingerTimer == null) {
        done.complete(outcome.map(none -> new RevokePermits.Revoked(List.of())));
      } else if (!sent) {
        lingerTimer.cancel();
        send();
      }
    }

    private void send() {
      sent = true;
      done.ok(new RevokePermits.Revoked(List.copyOf(ended)));
    }
  }
}
