package dev.keel.broker.topic.repair;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.VnodeRequest.ReportDamage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Schedules the repair of copies that a replica reports as damaged. For a sealed segment it records
 * the replica task to complete the copy. An active segment is rolled, which records that task for
 * every replica.
 */
public final class DamagedCopyRepair {
  /** The replica repeats its report, so the remaining segments are rolled later. */
  private static final int MAX_ROLLS_PER_REPORT = 64;

  private final TopicContext context;
  private final SegmentSealer sealer;
  private final Consumer<SegmentId> onMarkedIncomplete;

  public DamagedCopyRepair(
      TopicContext context, SegmentSealer sealer, Consumer<SegmentId> onMarkedIncomplete) {
    this.context = context;
    this.sealer = sealer;
    this.onMarkedIncomplete = onMarkedIncomplete;
  }

  /**
   * The damaged version of a copy is needed until the copy is whole, and while it may have a tail.
   */
  public void repair(
      DiskId replica, Map<SegmentId, Long> ends, Callback<ReportDamage.Accepted> done) {
    List<SegmentId> active = ends.keySet().stream().filter(id -> rangeOf(id).isPresent()).toList();
    List<SegmentId> ended =
        ends.entrySet().stream()
            .filter(copy -> isShort(replica, copy.getKey(), copy.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    List<SegmentId> withTails =
        ends.keySet().stream()
            .filter(id -> context.topics().tails().isHeldBy(replica, id))
            .toList();
    done.ok(
        new ReportDamage.Accepted(
            Stream.of(active, ended, withTails).flatMap(List::stream).toList()));

    active.stream()
        .flatMap(id -> rangeOf(id).stream())
        .filter(range -> range.sealing() == null)
        .limit(MAX_ROLLS_PER_REPORT)
        .forEach(this::roll);
    markIncomplete(
        replica,
        ended.stream()
            .filter(id -> !context.topics().replicaTasks().hasPendingTask(replica, id))
            .toList());
  }

  private void roll(ActiveRange range) {
    sealer.roll(
        requireNonNull(context.topics().find(range.id().topic())),
        range,
        SealReason.DAMAGED_COPY,
        Callback.ignore());
  }

  private void markIncomplete(DiskId replica, List<SegmentId> segments) {
    if (!segments.isEmpty()) {
      Mark.DAMAGED_SEALED_COPY_IS_REFILLED.reach();
      context
          .leadership()
          .propose(
              new TopicCommand.MarkCopyIncomplete(replica, segments),
              result -> segments.forEach(onMarkedIncomplete));
    }
  }

  private Optional<ActiveRange> rangeOf(SegmentId id) {
    return context.topics().active(id);
  }

  private boolean isShort(DiskId replica, SegmentId id, long end) {
    SealedSegment segment = context.topics().sealed(id);
    return segment != null && segment.replicas().contains(replica) && end < segment.end();
  }
}
