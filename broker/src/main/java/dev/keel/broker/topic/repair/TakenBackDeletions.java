package dev.keel.broker.topic.repair;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.SegmentPage;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.VnodeRequest.CheckDeletions;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Answers a {@link CheckDeletions}. A copy is deleted only once its segment has left the metadata,
 * so if the segment is there after a ReadIndex round, a late rollback has taken the deletion back.
 */
public final class TakenBackDeletions {
  private final TopicContext context;
  private final DiskId holder;

  private TakenBackDeletions(TopicContext context, DiskId holder) {
    this.context = context;
    this.holder = holder;
  }

  public static void find(
      TopicContext context, CheckDeletions request, Callback<CheckDeletions.TakenBack> done) {
    var check = new TakenBackDeletions(context, request.holder());
    context
        .leadership()
        .readIndex(done.delegateFailure(term -> check.run(request.deleted(), done)));
  }

  private void run(List<SegmentId> deleted, Callback<CheckDeletions.TakenBack> done) {
    List<Topic> topics =
        deleted.stream()
            .filter(this::isStillHeld)
            .map(segment -> requireNonNull(context.topics().find(segment.topic())))
            .toList();
    var answer =
        new CheckDeletions.TakenBack(
            topics.stream().map(topic -> new SegmentId(topic.id(), topic.nextNumber())).toList());
    List<SegmentPage> pages =
        topics.stream().flatMap(topic -> topic.sealedSegments().pages()).toList();
    markIncomplete(pages.iterator(), done.delegateFailure(marked -> done.ok(answer)));
  }

  private boolean isStillHeld(SegmentId segment) {
    Topic topic = context.topics().find(segment.topic());
    SealedSegment sealed = context.topics().sealed(segment);
    return sealed != null
        ? sealed.replicas().contains(holder)
        : topic != null
            && topic
                .rangeOf(segment)
                .filter(range -> range.replicas().contains(holder))
                .isPresent();
  }

  /** One page in a turn. The holder may have deleted any of the copies that it had completed. */
  private void markIncomplete(Iterator<SegmentPage> pages, Callback<Done> done) {
    if (!pages.hasNext()) {
      done.ok(Done.DONE);
      return;
    }
    List<SegmentId> held =
        pages.next().segments().stream()
            .filter(segment -> segment.replicas().contains(holder))
            .map(SealedSegment::id)
            .toList();
    int most = TopicCommand.MAX_SEGMENTS;
    Gather.<List<SegmentId>, Done>all(
        IntStream.iterate(0, from -> from < held.size(), from -> from + most)
            .mapToObj(from -> held.subList(from, Math.min(held.size(), from + most)))
            .toList(),
        (some, marked) ->
            context.leadership().propose(new TopicCommand.MarkCopyIncomplete(holder, some), marked),
        done.delegateFailure(all -> context.loop().execute(() -> markIncomplete(pages, done))));
  }
}
