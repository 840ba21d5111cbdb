package dev.keel.broker.topic.locate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.vnode.VnodeState;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A long list weighs what it costs, so that the fair queue admits few such requests in a turn. */
class RequestWeightTest {
  private static final int LENGTH = 1_000;
  private static final StepFunction FINE =
      new StepFunction(
          LongStream.range(0, LENGTH).toArray(),
          LongStream.range(0, LENGTH).map(step -> step % 2).toArray());

  private final Topic topic = topicOfOneRange();

  @Test
  void eachSuspectCounts() {
    List<SegmentId> suspects = Collections.nCopies(LENGTH, new SegmentId(topic.id(), 1));
    var locate = new TopicRequest.Locate(topic.name(), null, StepFunction.ZERO, suspects);

    assertThat(FanOut.rangesOf(locate, topic)).isEqualTo(LENGTH);
  }

  @Test
  void soDoesEachStepOfACursor() {
    List<TopicRequest<?>> requests =
        List.of(
            new TopicRequest.Locate(topic.name(), null, FINE, List.of()),
            new TopicRequest.CheckAcknowledged(topic.name(), topic.id(), FINE),
            new TopicRequest.MeasureLag(topic.name(), topic.id(), FINE));

    assertThat(requests).allMatch(request -> FanOut.rangesOf(request, topic) == LENGTH);
  }

  private static Topic topicOfOneRange() {
    var placement =
        new Placement(new DiskId(1), new Boot(1), List.of(new DiskId(2), new DiskId(3)));
    var state = new VnodeState(MetadataSettings.DEFAULT, () -> {});
    var unused =
        state
            .topics()
            .apply(
                new TopicCommand.Create(
                    new TopicName("arrivals"),
                    new TopicId(1),
                    TopicSettings.DEFAULT,
                    List.of(placement),
                    0));
    return List.copyOf(state.topics().all()).getFirst();
  }
}
