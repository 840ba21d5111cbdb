package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Range;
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
final class Undertaker {
  private final TopicContext context;
  private final Sealer sealer;
  private final Opener opener;
  private final Housekeeper housekeeper;

  Undertaker(TopicContext context, Sealer sealer, Opener opener, Housekeeper housekeeper) {
    this.context = context;
    this.sealer = sealer;
    this.opener = opener;
    this.housekeeper = housekeeper;
  }

  /** A client says that the writer of this segment has failed it. */
  void hearComplaint(SegmentId segment) {
    Optional.ofNullable(context.topics().find(segment.topic()))
        .flatMap(topic -> topic.rangeOf(segment))
        .filter(range -> !sealer.isEnding(range))
        .ifPresent(range -> buryIfMissed(range.writer()));
  }

  /** Someone else has missed the broker. */
  void buryIfMissed(DiskId writer) {
    if (!context.replicas().isDown(writer) || context.view().get().inMinority()) {
      return;
    }
    housekeeper.restAfterLossOf(writer);
    for (Topic topic : context.topics().all()) {
      for (Range range : topic.ranges()) {
        if (range.writer().equals(writer) && !sealer.isEnding(range)) {
          sealer.roll(topic, range, Callback.of(rolled -> openSuccessor(topic, range), late -> {}));
        }
      }
    }
  }

  private void openSuccessor(Topic topic, Range ended) {
    opener.openOrReplace(topic, topic.rangeAt(ended.keys().from()), Callback.ignore());
  }
}
