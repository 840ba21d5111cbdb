package dev.keel.broker.topic.locate;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.AcknowledgedEnd;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.Open;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Opens active segments at their writers. A segment is opened when a client first needs it, and
 * again when a client reports it as suspect; a writer that does not answer then is replaced. So an
 * idle topic costs no message, and a failover handles the busiest topics first.
 */
public final class SegmentOpener {
  private final TopicContext context;
  private final SegmentPlacer placer;
  private final SegmentSealer sealer;
  private final Set<SegmentId> open;
  private final Map<SegmentId, List<Callback<Done>>> opening = new HashMap<>();

  /** {@code open} holds the segments known to be open, and loses those that are sealed. */
  public SegmentOpener(
      TopicContext context, SegmentPlacer placer, SegmentSealer sealer, Set<SegmentId> open) {
    this.placer = placer;
    this.context = context;
    this.sealer = sealer;
    this.open = open;
  }

  boolean isOpen(ActiveRange range) {
    return range.sealing() == null
        && open.contains(range.id())
        && !context.replicas().isDown(range.writer());
  }

  /** Whether the segment's writer has answered this leader, in this term. */
  public boolean wasOpened(ActiveRange range) {
    return open.contains(range.id());
  }

  void markSuspect(SegmentId segment) {
    open.remove(segment);
  }

  /**
   * Opens the range's segment or replaces it. {@code changed} completes when the topic should be
   * read again.
   */
  public void openOrReplace(Topic topic, ActiveRange range, Callback<Done> changed) {
    List<Callback<Done>> waiting = opening.computeIfAbsent(range.id(), unused -> new ArrayList<>());
    waiting.add(changed);
    if (waiting.size() == 1) {
      Callback<Done> everyone =
          result ->
              requireNonNull(opening.remove(range.id())).forEach(each -> each.complete(result));
      sendOpen(
          topic,
          range,
          Callback.of(
              progress -> everyone.ok(Done.DONE),
              failure -> sealer.roll(topic, range, SealReason.WRITER_FAILED, everyone)));
    }
  }

  /** Repeats a seal that was refused for want of space, on the space that is kept for readers. */
  Callback<Done> orWithReadersSpace(Topic topic, ActiveRange range, Callback<Done> changed) {
    return result -> {
      if (result.equals(Result.failed(SegmentSealer.NO_SPACE))) {
        Mark.READER_NEEDS_A_SEAL_ON_FULL_DISKS.reach();
        sealer.roll(topic, range, SealReason.READER_WAITS, changed);
      } else {
        changed.complete(result);
      }
    };
  }

  /**
   * Asks the writer for its committed position. If that fails, the segment is rolled and the caller
   * must retry.
   */
  public void progress(Topic topic, ActiveRange range, Callback<AcknowledgedEnd> done) {
    Failure askAgain =
        Failure.refused(ErrorCode.UNAVAILABLE, "A writer of the topic is being replaced.");
    sendOpen(
        topic,
        range,
        Callback.of(
            done::ok,
            failure ->
                sealer.roll(
                    topic, range, SealReason.WRITER_FAILED, replaced -> done.fail(askAgain))));
  }

  /** Has each replica that is up store the segment's descriptor, even if it has no record yet. */
  public void describe(Topic topic, ActiveRange range, Callback<Done> done) {
    var describe = new DataRequest.Describe(topic.descriptorOf(range));
    Gather.<DiskId, Done>each(
        range.placement().replicas().stream().filter(context::isUsable).toList(),
        (replica, stored) -> context.replicas().call(replica, describe, stored),
        results -> done.ok(Done.DONE));
  }

  /** Asks the writer how far it is, and does nothing about a failure. */
  public void sendOpen(Topic topic, ActiveRange range, Callback<AcknowledgedEnd> done) {
    if (sealer.isSealing(range)) {
      done.refuse(ErrorCode.MOVED, "The segment is being sealed.");
      return;
    }
    Open request = new Open(topic.descriptorOf(range), range.notBeforeMillis());
    context
        .replicas()
        .call(
            range.writer(),
            request,
            Callback.of(
                progress -> {
                  if (context.topics().isActive(topic, range)) {
                    open.add(range.id());
                  }
                  done.ok(progress);
                },
                failure -> {
                  if (isCutOffFromOthers(range.writer(), failure)) {
                    placer.avoid(range.writer());
                  }
                  done.fail(failure);
                }));
  }

  /** Only its refusal shows this, since it looks fit from here. */
  private boolean isCutOffFromOthers(DiskId writer, Failure failure) {
    return failure.code() == ErrorCode.UNAVAILABLE && !context.replicas().isDown(writer);
  }
}
