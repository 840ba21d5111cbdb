package dev.keel.broker.topic.leader;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.wire.TopicRequest.FenceResends;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps named producers from resending an orphaned tail's records. It raises their floors, and then
 * rolls the segments whose writers may be sent such a record by a producer that has not heard.
 */
final class ResendFencing {
  private final TopicContext context;
  private final SegmentSealer sealer;

  ResendFencing(TopicContext context, SegmentSealer sealer) {
    this.context = context;
    this.sealer = sealer;
  }

  void fence(FenceResends request, Callback<Done> done) {
    done.<Topic>delegateFailure(topic -> raiseFloors(topic, request, done))
        .complete(context.topics().find(request.topic()));
  }

  private void raiseFloors(Topic topic, FenceResends request, Callback<Done> done) {
    if (!context.topics().lists(request.tail())) {
      done.refuse(
          ErrorCode.CONFLICT,
          "The orphaned tail " + request.tail().name() + " has been discarded.");
      return;
    }
    long nowMillis = context.loop().wallMillis();
    Map<ProducerId, Long> names = new LinkedHashMap<>();
    request.batches().stream()
        .filter(last -> topic.producers().knows(last.producer()) || last.mayBeResentAt(nowMillis))
        .forEach(last -> names.put(last.name(), last.lastSequence()));
    context
        .leadership()
        .propose(
            new TopicCommand.RaiseFloors(topic.name(), topic.id(), names),
            done.delegateFailure(raised -> rollAll(topic, rangesOf(topic, request), done)));
  }

  private static List<ActiveRange> rangesOf(Topic topic, FenceResends request) {
    return topic.ranges().stream()
        .filter(range -> range.keys().from() <= request.lastHashOfKeys())
        .filter(range -> request.firstHashOfKeys() < range.keys().to())
        .toList();
  }

  /** A roll may only have waited for another seal, which was then given up. */
  private void rollAll(Topic topic, List<ActiveRange> ranges, Callback<Done> done) {
    Gather.<ActiveRange, Done>all(
        ranges,
        (range, changed) -> sealer.roll(topic, range, SealReason.REPUBLISH, changed),
        done.delegateFailure(
            changed -> {
              if (ranges.stream().anyMatch(range -> topic.rangeOf(range.id()).isPresent())) {
                done.refuse(ErrorCode.UNAVAILABLE, "A range of the topic is being sealed.");
              } else {
                done.ok(Done.DONE);
              }
            }));
  }
}
