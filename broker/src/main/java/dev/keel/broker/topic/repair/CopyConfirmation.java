package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest.ConfirmCopies;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Asks a replica whether it really has the copies of sealed segments that the metadata counts. */
final class CopyConfirmation {
  private CopyConfirmation() {}

  /** The replica is given the task of completing each copy that it lacks. */
  static void confirm(
      TopicContext context,
      DiskId replica,
      List<SealedSegment> segments,
      Consumer<SegmentId> onConfirmed,
      Callback<Done> done) {
    Map<SegmentId, Long> ends = new LinkedHashMap<>();
    segments.forEach(segment -> ends.put(segment.id(), segment.end()));
    context
        .replicas()
        .call(
            replica,
            new ConfirmCopies(ends),
            done.delegateFailure(
                complete -> {
                  Set<SegmentId> lacking = new LinkedHashSet<>(ends.keySet());
                  complete.segments().forEach(onConfirmed.andThen(lacking::remove));
                  if (lacking.isEmpty()) {
                    done.ok(Done.DONE);
                  } else {
                    context
                        .leadership()
                        .propose(
                            new TopicCommand.MarkCopyIncomplete(replica, List.copyOf(lacking)),
                            done);
                  }
                }));
  }
}
