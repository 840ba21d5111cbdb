package dev.keel.broker.topic.repair;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.locate.SegmentOpener;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.SegmentId;
import java.util.HashSet;
import java.util.Set;

/**
 * Rolls all the segments of a failed writer together, so that they share Raft entries and fsyncs,
 * and most clients find a successor already open.
 *
 * <p>A failover redirects every client of the writer, so it needs two signals: this broker's own
 * connection is down, and either a client reports the writer or an election has just replaced that
 * broker as the vnode's leader.
 */
public final class WriterFailover {
  private final TopicContext context;
  private final SegmentSealer sealer;
  private final SegmentOpener opener;
  private final ReplicaTaskRunner taskRunner;
  private final Set<DiskId> beingChecked = new HashSet<>();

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

  /** Handles a client's report that the writer of this segment has failed. */
  public void onWriterSuspected(SegmentId segment) {
    Topic topic = context.topics().find(segment.topic());
    if (topic != null) {
      topic
          .rangeOf(segment)
          .filter(range -> !sealer.isSealing(range))
          .ifPresent(range -> checkWriter(topic, range));
    }
  }

  /** In a large cluster this broker seldom has a connection to the writer yet. */
  private void checkWriter(Topic topic, ActiveRange range) {
    DiskId writer = range.writer();
    context.replicas().doubt(writer);
    if (context.replicas().isDown(writer)) {
      failOverIfDown(writer);
    } else if (beingChecked.add(writer)) {
      opener.sendOpen(
          topic,
          range,
          answer -> {
            beingChecked.remove(writer);
            failOverIfDown(writer);
          });
    }
  }

  /**
   * Fails over a writer that another node suspects, if this broker's connection to it is down too.
   */
  public void failOverIfDown(DiskId writer) {
    if (!context.replicas().isDown(writer) || context.view().get().inMinority()) {
      return;
    }
    taskRunner.pauseForFailoverOf(writer);
    for (Topic topic : context.topics().all()) {
      for (ActiveRange range : topic.ranges()) {
        if (range.writer().equals(writer) && !sealer.isSealing(range)) {
          sealer.roll(
              topic,
              range,
              SealReason.WRITER_FAILED,
              Callback.of(rolled -> openSuccessor(topic, range), late -> {}));
        }
      }
    }
  }

  private void openSuccessor(Topic topic, ActiveRange ended) {
    opener.openOrReplace(topic, topic.rangeAt(ended.keys().from()), Callback.ignore());
  }
}
