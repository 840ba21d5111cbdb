package dev.keel.broker.vnode;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.clock.MajorityTime;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealPlan;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.segment.RecordHashes;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.protocol.wire.TopicRequest.NoteBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a vnode keeps of its topics' ranges and producers is bounded, whatever they do. */
class ProducerBudgetTest {
  private static final Placement PLACEMENT =
      new Placement(new DiskId(1), new Boot(1), List.of(new DiskId(2), new DiskId(3)));

  private final VnodeState state = new VnodeState(MetadataSettings.DEFAULT, () -> {});
  private @Nullable String owner;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitsDoNotMultiplyTheProducers(boolean named) {
    Topic topic = create("arrivals", 1);
    seal(topic, SealPlan.roll(KeyRange.ALL), lastOf(feeds(topic, 40_000, named), 7));

    while (topic.ranges().size() < 1024) {
      List.copyOf(topic.ranges())
          .forEach(range -> seal(topic, SealPlan.split(range.keys()), Map.of()));
    }

    assertThat(snapshotBytes()).isLessThan(4 << 20);
    assertThat(restoredHistoryOf(topic, 39_999).lastSequence().lowest()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producersThatWriteEveryRangeAreForgottenInPartAndCanTell(boolean named) {
    Topic topic = create("arrivals", 256);
    List<ProducerId> feeds = feeds(topic, 10_000, named);
    List<ActiveRange> ranges = List.copyOf(topic.ranges());

    for (int i = 0; i < ranges.size(); i++) {
      seal(topic, SealPlan.roll(ranges.get(i).keys()), lastOf(feeds, i + 1));
    }

    assertThat(snapshotBytes()).isLessThan(8 << 20);
    ProducerHistory history = restoredHistoryOf(topic, 0);
    if (history.claim() != null) {
      assertThat(history.claim().floor()).isGreaterThan(1);
    } else {
      assertThat(history.forgottenThrough().at(0)).isEqualTo(ranges.getFirst().id().number());
    }
    assertThat(history.lastSequence().at(KeyRange.SPACE - 1)).isEqualTo(256);
  }

  @Test
  void newNamesAreRefusedBeyondTheVnodesBudgetUntilOldOnesExpire() {
    Topic first = create("arrivals", 4);
    Topic second = create("departures", 4);

    assertThat(IntStream.range(0, 100_000).filter(i -> claim(first, i)).count()).isEqualTo(80_000);
    assertThat(IntStream.range(0, 100_000).filter(i -> claim(second, i)).count()).isEqualTo(10_000);

    ageAt(Duration.ZERO);
    ageAt(Duration.ofDays(1));
    assertThat(claim(second, -1)).isFalse();
    ageAt(Duration.ofHours(25));
    assertThat(claim(second, -1)).isTrue();
  }

  @Test
  void datesFromClocksThatWereFarAheadDoNotKeepNamesForEver() {
    Topic topic = create("arrivals", 1);
    claim(topic, 0);

    ageAt(Duration.ofDays(365));
    ageAt(Duration.ZERO);
    assertThat(topic.producers().isEmpty()).isFalse();
    ageAt(Duration.ofHours(25));

    assertThat(topic.producers().isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 365})
  void anUnnamedProducerIsForgottenAfterTwoHoursAndCanTell(int daysAheadAtFirst) {
    Topic topic = create("arrivals", 1);
    long segment = topic.rangeAt(0).id().number();
    seal(topic, SealPlan.roll(KeyRange.ALL), Map.of(new ProducerId(1), 7L));

    ageAt(Duration.ofDays(daysAheadAtFirst));
    ageAt(Duration.ZERO);
    ageAt(Duration.ofHours(2));
    assertThat(restoredHistoryOf(topic, 1).lastSequence().at(0)).isEqualTo(7);
    ageAt(Duration.ofMinutes(121));

    assertThat(topic.producers().isEmpty()).isTrue();
    assertThat(restoredHistoryOf(topic, 1).forgottenThrough().at(0)).isEqualTo(segment);
  }

  @Test
  void topicsAreRefusedBeyondTheVnodesBudgetOfRanges() {
    assertThat(IntStream.range(0, 40).filter(i -> apply(creation("wide-" + i, 1024))).count())
        .isEqualTo(29);
  }

  @Test
  void anOwnerThatTakesAllTheNamesThatItCanLeavesSomeForAnother() {
    Topic shared = create("arrivals", 1);
    owner = "flood";
    for (Topic topic : List.of(shared, create("departures", 4))) {
      IntStream.range(0, 60_000).forEach(i -> claim(topic, i));
    }
    assertThat(claim(shared, -1)).isFalse();
    state.restore(state.snapshot());

    owner = "tenant";

    assertThat(IntStream.range(-5_000, 0).filter(i -> claim(shared, i)).count()).isEqualTo(5_000);
  }

  @Test
  void anOwnerThatTakesAllTheRangesThatItCanLeavesSomeForAnother() {
    owner = "flood";
    for (int ranges = 1024; ranges > 0; ranges /= 2) {
      for (int i = 0; apply(creation(ranges + "-" + i, ranges)); i++) {
        state.restore(state.snapshot());
      }
    }

    owner = "tenant";

    assertThat(apply(creation("arrivals", 1024))).isTrue();
  }

  @Test
  void anOwnerThatTakesAllTheSegmentsThatItCanLeavesSomeForAnother() {
    IntStream.range(0, 30).forEach(i -> create("quiet-" + i, 1));
    AtomicLong nanos = new AtomicLong();
    var budget =
        new HistoryBudget(() -> nanos.addAndGet(1_000_000_000), state.topics(), () -> 128 << 10);
    List<Integer> segments = new ArrayList<>();
    for (String each : List.of("flood", "tenant")) {
      owner = each;
      Topic topic = create(each, 1);
      var locate = new Locate(topic.name(), null, StepFunction.ZERO, List.of(), new ProducerId(1));
      while (!budget.refuses(locate)) {
        seal(topic, SealPlan.roll(KeyRange.ALL), Map.of(new ProducerId(1), 1L));
      }
      segments.add(topic.sealedSegments().count());
    }

    assertThat(segments.getLast()).isGreaterThan(segments.getFirst() / 12);
  }

  @Test
  void theHashesOfKafkasRecordsAreForgottenForTheNamesUnusedForLongest() {
    Topic topic = create("arrivals", 1);
    var rules = new SequenceRules(true, null, true);
    int records = RecordHashes.MAX_RECORDS;
    var batch =
        new RecentBatches.Noted(
            1, records, 0, 0, 0, RecordHashes.of(new int[records]).packed(), Bytes.EMPTY);

    for (int i = 0; i < 300; i++) {
      var name = new ProducerId(i);
      apply(
          new TopicCommand.Claim(
              topic.id(), new ClaimName(topic.name(), name, 1, rules, null), 1, false));
      apply(new TopicCommand.Note(new NoteBatch(topic.name(), name, batch, 1), null, true));
    }

    assertThat(snapshotBytes()).isBetween(6 << 20, 9 << 20);
    assertThat(
            requireNonNull(topic.producers().named(new ProducerId(298))).recentBatches().batches())
        .containsExactly(batch);
  }

  private Topic create(String name, int ranges) {
    assertThat(apply(creation(name, ranges))).isTrue();
    return List.copyOf(state.topics().all()).getLast();
  }

  private TopicCommand creation(String name, int ranges) {
    return new TopicCommand.Create(
        new TopicName(name),
        new TopicId(name.hashCode()),
        TopicSettings.DEFAULT,
        Collections.nCopies(ranges, PLACEMENT),
        0,
        owner);
  }

  /** Their identities in batches. */
  private List<ProducerId> feeds(Topic topic, int count, boolean named) {
    return IntStream.range(0, count)
        .mapToObj(i -> named && claim(topic, i) ? new ProducerId(i).in(0) : new ProducerId(i))
        .toList();
  }

  private boolean claim(Topic topic, int name) {
    var request =
        new ClaimName(topic.name(), new ProducerId(name), 1, SequenceRules.DEFAULT, owner);
    return apply(new TopicCommand.Claim(topic.id(), request, 0, false));
  }

  private void ageAt(Duration time) {
    apply(
        new TopicCommand.AgeProducers(
            new MajorityTime(time.toMillis(), time.toMillis()), time.toMillis()));
  }

  private static Map<ProducerId, Long> lastOf(List<ProducerId> feeds, long sequence) {
    Map<ProducerId, Long> last = new LinkedHashMap<>();
    feeds.forEach(feed -> last.put(feed, sequence));
    return last;
  }

  private void seal(Topic topic, SealPlan plan, Map<ProducerId, Long> last) {
    ActiveRange range = topic.rangeAt(plan.keys().from());
    List<SegmentId> ids = List.of(range.id());
    var summary = new CopySummary(range.segment().start() + last.size(), 0, 0, last);
    List<Placement> placements = Collections.nCopies(plan.successors().size(), PLACEMENT);
    assertThat(apply(new TopicCommand.BeginSeal(topic.name(), ids, plan))).isTrue();
    apply(
        new TopicCommand.FinishSeal(
            topic.name(), ids, List.of(summary), plan, placements, List.of(), 0, 0));
  }

  private boolean apply(TopicCommand command) {
    return state.topics().apply(command) instanceof Result.Ok;
  }

  private int snapshotBytes() {
    return state.snapshot().stream().mapToInt(Bytes::length).sum();
  }

  private ProducerHistory restoredHistoryOf(Topic topic, int feed) {
    VnodeState restored = new VnodeState(MetadataSettings.DEFAULT, () -> {});
    restored.restore(state.snapshot());
    assertThat(restored.snapshot()).isEqualTo(state.snapshot());
    return restored.topics().all().stream()
        .filter(each -> each.id().equals(topic.id()))
        .findFirst()
        .orElseThrow()
        .producers()
        .historyOf(new ProducerId(feed), 0, KeyRange.SPACE);
  }
}
