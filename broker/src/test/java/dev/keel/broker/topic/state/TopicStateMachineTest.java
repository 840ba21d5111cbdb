package dev.keel.broker.topic.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Each command here was sound when it was proposed, and has been overtaken by the time it applies.
 */
class TopicStateMachineTest {
  private static final TopicName ARRIVALS = new TopicName("arrivals");
  private static final TopicId ID = new TopicId(1);
  private static final TopicSettings BRIEF = TopicSettings.DEFAULT.withRetention(1000, 0);
  private static final Placement PLACEMENT =
      new Placement(new DiskId(1), new Boot(1), List.of(new DiskId(2), new DiskId(3)));
  private static final SealPlan ROLL = SealPlan.roll(KeyRange.ALL);

  private final TopicStateMachine topics = new TopicStateMachine(MetadataSettings.TINY);
  private final Topic topic = create();
  private final List<SegmentId> first = List.of(active().id());

  @Test
  void aSealThatHasBegunKeepsItsPlan() {
    apply(begin(first, ROLL));

    assertStale(begin(first, SealPlan.split(KeyRange.ALL)));

    assertThat(active().sealing()).isEqualTo(ROLL);
  }

  @Test
  void aLateSealLeavesTheSuccessorAlone() {
    rollFirstAt(5);

    assertStale(begin(first, ROLL));

    assertThat(active().sealing()).isNull();
  }

  @Test
  void theFirstEndToBeCommittedWins() {
    rollFirstAt(5);
    apply(begin(List.of(active().id()), ROLL));

    assertStale(finishFirstAt(7));

    assertThat(topic.sealedSegments().oldest(10))
        .extracting(SealedSegment::end)
        .containsExactly(5L);
    assertThat(active().segment().start()).isEqualTo(5);
  }

  @Test
  void nothingExpiresByARetentionThatHasSinceBeenLifted() {
    rollFirstAt(5);
    apply(new TopicCommand.Alter(ARRIVALS, ID, 0, TopicSettings.DEFAULT));

    assertStale(new TopicCommand.Expire(ID, BRIEF, first, StepFunction.flat(5), 1, List.of()));

    assertThat(topic.sealedSegments().oldest(10)).hasSize(1);
  }

  @Test
  void anOrphanedTailIsInTheSnapshot() {
    rollFirstAt(5);
    apply(new TopicCommand.JudgeTails(PLACEMENT.writer(), List.of(), Map.of(first.getFirst(), 7L)));
    TopicStateMachine restored = new TopicStateMachine(MetadataSettings.TINY);

    topics.save(restored::restore);

    assertThat(restored.orphanedTails()).hasSize(1).isEqualTo(topics.orphanedTails());
  }

  @Test
  void aFloorIsNotUsedOnceTheKeysAreSlicedMoreFinely() {
    rollFirstAt(5);
    SealPlan split = SealPlan.split(KeyRange.ALL);
    List<SegmentId> second = List.of(active().id());
    apply(begin(second, split));
    apply(
        new TopicCommand.FinishSeal(
            ARRIVALS,
            second,
            List.of(CopySummary.EMPTY),
            split,
            List.of(PLACEMENT, PLACEMENT),
            List.of(),
            0,
            0));

    assertStale(new TopicCommand.Expire(ID, BRIEF, first, StepFunction.flat(5), 1, List.of()));

    assertThat(topic.floor()).isEqualTo(StepFunction.ZERO);
  }

  @Test
  void aRangeInheritsItsLastTimestampAndNotItsHighest() {
    for (long timestamp : List.of(9000L, 2000L)) {
      List<SegmentId> ending = List.of(active().id());
      CopySummary summary =
          new CopySummary(active().segment().start() + 1, 100, timestamp, Map.of());
      apply(begin(ending, ROLL));
      apply(
          new TopicCommand.FinishSeal(
              ARRIVALS, ending, List.of(summary), ROLL, List.of(PLACEMENT), List.of(), 0, 0));
    }

    assertThat(active().notBeforeMillis()).isEqualTo(2000);
  }

  private Topic create() {
    apply(new TopicCommand.Create(ARRIVALS, ID, BRIEF, List.of(PLACEMENT), 0));
    return topics.all().iterator().next();
  }

  private ActiveRange active() {
    return topic.rangeAt(0);
  }

  private void rollFirstAt(long end) {
    apply(begin(first, ROLL));
    apply(finishFirstAt(end));
  }

  private static TopicCommand begin(List<SegmentId> segments, SealPlan plan) {
    return new TopicCommand.BeginSeal(ARRIVALS, segments, plan);
  }

  private TopicCommand finishFirstAt(long end) {
    return new TopicCommand.FinishSeal(
        ARRIVALS,
        first,
        List.of(new CopySummary(end, 100, 0, Map.of())),
        ROLL,
        List.of(PLACEMENT),
        List.of(new PossibleTail(first.getFirst(), PLACEMENT.writer(), end, List.of())),
        0,
        0);
  }

  private void apply(TopicCommand command) {
    assertThat(topics.apply(command)).isInstanceOf(Result.Ok.class);
  }

  private void assertStale(TopicCommand command) {
    assertThat(topics.apply(command)).isInstanceOf(Result.Failed.class);
  }
}
