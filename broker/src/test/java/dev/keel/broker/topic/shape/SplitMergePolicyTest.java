package dev.keel.broker.topic.shape;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.topic.state.SealPlan;
import dev.keel.protocol.keys.KeyRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitMergePolicyTest {
  private static final List<KeyRange> QUARTERS = KeyRange.cut(4);
  private static final KeyRange LEFT = KeyRange.ALL.halves().getFirst();
  private static final SplitMergePolicy.Demand NOTHING = new SplitMergePolicy.Demand(1, 0, 0, 3);

  @Test
  void aRangeSplitsOnlyOnceItsLoadHasLasted() {
    assertThat(decide(List.of(hotFor(KeyRange.ALL, 2)), NOTHING)).isEmpty();
    assertThat(decide(List.of(hotFor(KeyRange.ALL, 3)), NOTHING))
        .containsExactly(SealPlan.split(KeyRange.ALL));
  }

  @Test
  void loadSplitsStopWhenEveryBrokerHasSeveralRanges() {
    var ranges = KeyRange.cut(11).stream().map(keys -> hotFor(keys, 9)).toList();

    assertThat(decide(ranges, NOTHING)).hasSize(1);
  }

  @Test
  void onlyBuddiesThatAreBothQuietMerge() {
    var ranges =
        List.of(
            hotFor(QUARTERS.get(0), 0),
            quiet(QUARTERS.get(1)),
            quiet(QUARTERS.get(2)),
            quiet(QUARTERS.get(3)));

    assertThat(decide(ranges, NOTHING)).containsExactly(SealPlan.merge(QUARTERS.get(3).parent()));
  }

  @Test
  void mergesLeaveEnoughForTheMinimumAndForTheMembers() {
    var ranges = QUARTERS.stream().map(SplitMergePolicyTest::quiet).toList();

    assertThat(decide(ranges, new SplitMergePolicy.Demand(3, 0, 0, 3)))
        .containsExactly(SealPlan.merge(LEFT));
    assertThat(decide(ranges, new SplitMergePolicy.Demand(1, 4, 0, 3))).isEmpty();
  }

  @Test
  void aLaggingGroupGetsRangesButNotOutOfOneKey() {
    var oneKey = new SplitMergePolicy.RangeStats(LEFT, 60, 0, 0, 9000, true);
    var right = KeyRange.ALL.halves().getLast();

    assertThat(decide(List.of(oneKey, quiet(right)), new SplitMergePolicy.Demand(1, 8, 8, 3)))
        .containsExactly(SealPlan.split(right));
  }

  @Test
  void aRangeThatMayNotSplitIsPassedOver() {
    List<SplitMergePolicy.RangeStats> ranges = QUARTERS.stream().map(keys -> quiet(keys)).toList();
    var oneMore = new SplitMergePolicy.Demand(5, 0, 0, 3);

    assertThat(SplitMergePolicy.decide(ranges, oneMore, QUARTERS.getLast()::equals))
        .containsExactly(SealPlan.split(QUARTERS.getLast()));
  }

  private static List<SealPlan> decide(
      List<SplitMergePolicy.RangeStats> ranges, SplitMergePolicy.Demand demand) {
    return SplitMergePolicy.decide(ranges, demand, keys -> true);
  }

  private static SplitMergePolicy.RangeStats hotFor(KeyRange keys, int seconds) {
    return new SplitMergePolicy.RangeStats(keys, 60, seconds, 0, 5000, false);
  }

  private static SplitMergePolicy.RangeStats quiet(KeyRange keys) {
    return new SplitMergePolicy.RangeStats(keys, 60, 0, 60, 0, false);
  }
}
