package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.locate.SegmentOpener;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.SegmentId;
import java.util.Optional;

/**
 * Replaces all the segments of a writer that has failed, together, so that they share their entries
 * and flushes and most clients find a successor ready.
 *
 * <p>That sends every client of the writer elsewhere, so it takes two witnesses: this broker's own
 * link, and either a client that complains or the replicas that have just voted the writer out.
 */
public final class WriterFailover {
  private final TopicContext context;
  private final SegmentSealer sealer;
  private final SegmentOpener opener;
  private final ReplicaTaskRunner taskRunner;

  public WriterFailover(
      TopicContext context,
      SegmentSealer sealer,
      SegmentOpener opener,
      ReplicaTaskRunner taskRunner) {
    this.context = context;
    this.sealer = sealer;
    this.opener = opener;
    this.taskRunner = taskRunner;
  }

  /** A client says that the writer of this segment has failed it. */
  public void onWriterSuspected(SegmentId segment) {
    Optional.ofNullable(context.topics().find(segment.topic()))
        .flatMap(topic -> topic.rangeOf(segment))
        .filter(range -> !sealer.isSealing(range))
        .ifPresent(range -> failOverIfDown(range.writer()));
  }

  /** Someone else has missed the broker. */
  public void failOverIfDown(DiskId writer) {
    if (!context.replicas().isDown(writer) || context.view().get().inMinority()) {
      return;
    }
    taskRunner.pauseForFailoverOf(writer);
    for (Topic topic : context.topics().all()) {
      for (ActiveRange range : topic.ranges()) {
        if (range.writer().equals(writer) && !sealer.isSealing(range)) {
          sealer.roll(topic, range, Callback.of(rolled -> openSuccessor(topic, range), late -> {}));
        }
      }
    }
  }

  private void openSuccessor(Topic topic, ActiveRange ended) {
    opener.openOrReplace(topic, topic.rangeAt(ended.keys().from()), Callback.ignore());
  }
}
