package dev.keel.broker.topic.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A topic is split and merged again in 8,191 places, all in the lower half of its keys. */
class TopicBoundariesTest {
  private static final TopicName ARRIVALS = new TopicName("arrivals");
  private static final Placement PLACEMENT =
      new Placement(new DiskId(1), new Boot(1), List.of(new DiskId(2), new DiskId(3)));
  private static final KeyRange LOWER = KeyRange.ALL.halves().getFirst();
  private static final KeyRange UPPER = KeyRange.ALL.halves().getLast();

  private final TopicStateMachine topics = new TopicStateMachine(MetadataSettings.TINY);
  private final Topic topic = create();
  private final Set<Long> starts = new HashSet<>();

  @BeforeEach
  void splitInManyPlaces() {
    splitAndMerge(LOWER, 13);
  }

  /** A cursor that steps inside a slice would be expired by its neighbour's deleted records. */
  @Test
  void noRangeBeginsInsideASliceOfTheFloor() {
    starts.removeAll(topic.boundaries());

    assertThat(starts.size()).as("ranges that began inside a slice").isZero();
    assertThat(topic.boundaries().size()).isLessThanOrEqualTo(5 * TopicSettings.MAX_RANGES);
  }

  @Test
  void itStillSplitsWhereItHasBeforeAndWhereverItIsWide() {
    assertThat(seal(SealPlan.split(LOWER))).isTrue();
    assertThat(seal(SealPlan.split(UPPER))).isTrue();
  }

  private Topic create() {
    topics.apply(
        new TopicCommand.Create(
            ARRIVALS, new TopicId(1), TopicSettings.DEFAULT, List.of(PLACEMENT, PLACEMENT), 0));
    return topics.all().iterator().next();
  }

  private void splitAndMerge(KeyRange range, int depth) {
    if (depth > 0 && seal(SealPlan.split(range))) {
      starts.add(range.halves().getLast().from());
      range.halves().forEach(half -> splitAndMerge(half, depth - 1));
      assertThat(seal(SealPlan.merge(range))).isTrue();
    }
  }

  private boolean seal(SealPlan plan) {
    List<SegmentId> ending =
        topic.rangesOver(plan.keys().from(), plan.keys().to()).stream()
            .map(ActiveRange::id)
            .toList();
    var finish =
        new TopicCommand.FinishSeal(
            ARRIVALS,
            ending,
            Collections.nCopies(ending.size(), CopySummary.EMPTY),
            plan,
            Collections.nCopies(plan.successors().size(), PLACEMENT),
            List.of(),
            0,
            0);
    return topics.apply(new TopicCommand.BeginSeal(ARRIVALS, ending, plan)) instanceof Result.Ok
        && topics.apply(finish) instanceof Result.Ok;
  }
}
