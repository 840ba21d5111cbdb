package dev.keel.broker.topic.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.keel.broker.limits.MessageSizes;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.state.PossibleTail;
import dev.keel.broker.topic.state.RecoveryStep;
import dev.keel.broker.topic.state.RecoveryStep.Finding;
import dev.keel.broker.topic.state.SealPlan;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RecoveryFence;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.TailMark;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.FenceTopic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where segments end when the copies differ from each other, or from the survivor. */
class SegmentChainTest {
  private static final TopicName NAME = new TopicName("arrivals");
  private static final TopicId ID = new TopicId(7);
  private static final List<DiskId> DISKS = List.of(new DiskId(1), new DiskId(2), new DiskId(3));
  private static final Placement PLACEMENT =
      new Placement(DISKS.getFirst(), new Boot(1), DISKS.subList(1, 3));

  private final TopicStateMachine topics = new TopicStateMachine(MetadataSettings.DEFAULT);
  private TopicCopies copies =
      new TopicCopies(ID, Set.copyOf(DISKS), List.of(), SurvivorHistory.NONE);

  private Term term = Term.NONE;

  SegmentChainTest() {
    apply(new TopicCommand.Create(NAME, ID, TopicSettings.DEFAULT, List.of(PLACEMENT), 0));
  }

  @Test
  void aFailedWritersTailIsLeftOutEvenIfItsSuccessorJumpedAhead() {
    found(1, 0, null, 15, 10, 10);
    found(2, 1000, before(1, 0, 10), 1003, 1002);

    assertRebuiltAs(tuple(1L, 10L), tuple(2L, 1003L));
    assertThat(topics.tails().all())
        .filteredOn(tail -> tail.segment().number() == 1)
        .extracting(PossibleTail::from)
        .containsExactly(10L);
  }

  @Test
  void aSegmentThatItsSuccessorPassesOverWasSealedEmpty() {
    found(1, 0, null, 5);
    found(2, 0, null, 3, 3);

    assertRebuiltAs(tuple(2L, 3L));
  }

  @Test
  void aTailDoesNotFillThePositionsOfAMissingSegment() {
    found(1, 0, null, 15, 10, 10);
    found(3, 12, before(2, 10, 12), 20, 20);

    assertRebuiltAs(tuple(1L, 10L), tuple(3L, 20L));
    assertThat(topic().locations(StepFunction.flat(10))).isInstanceOf(Result.Failed.class);
  }

  @Test
  void aLoneCopyIsWholeIfItsMissingSuccessorDidNotJumpAhead() {
    found(1, 0, null, 10);
    found(3, 12, before(2, 10, 12), 20, 20);

    assertRebuiltAs(tuple(1L, 10L), tuple(3L, 20L));
  }

  @Test
  void aLoneCopyThatWasNeverCompletedMayBeATailIfItsMissingSuccessorDid() {
    long far = Segment.MAX_RECORDS;
    found(1, 0, null, 10);
    found(3, far + 2, before(2, far, far + 2), far + 3, far + 3);

    assertRebuiltAs(tuple(3L, far + 3));
    assertThat(topics.tails().all()).extracting(PossibleTail::from).containsExactly(0L);
  }

  @Test
  void whatNoCopyReachesIsAGap() {
    found(1, 0, null, 4);
    found(2, 10, before(1, 0, 10), 11, 11);

    assertRebuiltAs(tuple(1L, 4L), tuple(2L, 11L));
    assertThat(topic().locations(StepFunction.flat(3))).isInstanceOf(Result.Ok.class);
    assertThat(topic().locations(StepFunction.flat(4))).isInstanceOf(Result.Failed.class);
  }

  @Test
  void soIsWhatEveryCopyHasAsATail() {
    found(1, 0, null, 4);
    foundMarked(DISKS.get(1), 4);
    foundMarked(DISKS.get(2), 4);
    found(2, 10, before(1, 0, 10), 11, 11);

    assertRebuiltAs(tuple(1L, 4L), tuple(2L, 11L));
    assertThat(topic().locations(StepFunction.flat(4))).isInstanceOf(Result.Failed.class);
    assertThat(topics.tails().all()).extracting(PossibleTail::from).containsExactly(4L, 4L);
  }

  @ParameterizedTest(name = "the survivor has the seal: {0}")
  @ValueSource(booleans = {false, true})
  void aMarkOnRecordsThatTheTopicKeepsIsToBeRemoved(boolean known) {
    if (known) {
      sealAt(10);
      DISKS.forEach(this::finishTasksOf);
    }
    found(1, 0, null, 10, 10);
    foundMarked(DISKS.get(2), 0);
    found(2, 10, before(1, 0, 10), 11, 11);

    assertRebuiltAs(tuple(1L, 10L), tuple(2L, 11L));
    assertThat(DISKS)
        .filteredOn(disk -> topics.replicaTasks().isCompleting(disk, new SegmentId(ID, 1)))
        .containsExactly(DISKS.get(2));
  }

  @Test
  void aTailStaysOneThoughAnotherHolderReturnsTooLateForAnAudit() {
    foundFirst(DISKS.getFirst(), null, true);
    foundMarked(DISKS.get(1), 0);
    found(2, 10, before(1, 0, 10), 11, 11);

    assertRebuiltAs(tuple(2L, 11L));
  }

  @Test
  void aTailStaysOneThoughTheSurvivorNeverHeardOfItsGap() {
    sealAt(10);
    DISKS.forEach(this::finishTasksOf);
    copies =
        new TopicCopies(
            ID,
            Set.copyOf(DISKS),
            List.of(),
            SurvivorHistory.of(topics, ID, Term.NONE, List.of(new DiskId(8), new DiskId(9))));
    foundFirst(DISKS.getFirst(), null, true);
    foundMarked(DISKS.get(1), 0);
    found(2, 10, before(1, 0, 10), 11, 11);

    assertRebuiltAs(tuple(2L, 11L));
    assertThat(topics.tails().all()).extracting(PossibleTail::holder).containsAll(DISKS);
  }

  @ParameterizedTest(name = "at {0}")
  @ValueSource(longs = {0, 8, 12})
  void aSealThatOnlyTheSurvivorHadYieldsToTheCommittedOne(long survivorsEnd) {
    sealAt(survivorsEnd);
    found(1, 0, null, 12, 10, 10);
    found(2, 10, before(1, 0, 10), 11, 11);

    assertRebuiltAs(tuple(1L, 10L), tuple(2L, 11L));
    assertThat(DISKS)
        .allSatisfy(
            disk ->
                assertThat(topics.replicaTasks().tasksOf(disk))
                    .noneMatch(DataRequest.DeleteCopy.class::isInstance));
  }

  /** A later recovery leaves out the copies of segments that the survivor has never opened. */
  @Test
  void andSoDoesTheSkipOfNumbersThatCameWithIt() {
    sealAt(10, 90);
    found(1, 0, null, 10, 10);
    found(50, 10, before(1, 0, 10), 11, 11);

    assertRebuiltAs(tuple(1L, 10L), tuple(50L, 11L));
    assertThat(topic().hasEverOpened(new SegmentId(ID, 50))).isTrue();
    assertThat(topic().hasEverOpened(new SegmentId(ID, 49))).isFalse();
  }

  @Test
  void soDoesOneWhoseSuccessorHasNoRecords() {
    sealAt(8);
    found(1, 0, null, 10, 10, 8);

    assertRebuiltAs(tuple(1L, 10L));
  }

  @Test
  void aKnownSegmentThatNoReplicaHasIsAGap() {
    sealAt(8);
    found(2, 8, before(1, 0, 8), 11, 11);

    assertRebuiltAs(tuple(2L, 11L));
    assertThat(topic().locations(StepFunction.ZERO)).isInstanceOf(Result.Failed.class);
  }

  @ParameterizedTest(name = "from number {0}")
  @ValueSource(longs = {10, 90})
  void segmentsThatAnOperatorGaveUpAreTails(long first) {
    found(1, 0, null, 10, 6, 6);
    found(first, 10, before(1, 0, 10), 12);
    found(first + 1, 12, before(first, 10, 12), 14);
    term = new Term(200);
    found(RecoveryFence.COUNTER_SPAN, 1000, before(1, 0, 6), 1003, 1003);

    assertRebuiltAs(tuple(1L, 6L), tuple(RecoveryFence.COUNTER_SPAN, 1003L));
    assertThat(topics.tails().all())
        .extracting(PossibleTail::from)
        .containsExactlyInAnyOrder(6L, 10L, 12L);
  }

  @Test
  void anExpiryFromBeforeAJumpOfTheNumbersDropsNoRecord() {
    found(1, 0, null, 8, 8);
    found(RecoveryFence.COUNTER_SPAN, 1000, before(1, 0, 8), 1003, 1003);
    copies.add(DISKS.get(2), new FenceTopic.Copies(List.of(), List.of(), 50, null, false));

    assertRebuiltAs(tuple(1L, 8L), tuple(RecoveryFence.COUNTER_SPAN, 1003L));
  }

  /** Nothing shows that the expiry is of another history. */
  @Test
  void whatIsLeftOfASegmentThatOneBrokerHasExpiredIsATail() {
    sealAt(8);
    found(1, 0, null, 8, 8);
    found(2, 8, before(1, 0, 8), 11, 11);
    copies.add(DISKS.get(2), new FenceTopic.Copies(List.of(), List.of(), 2, null, false));

    assertRebuiltAs(tuple(2L, 11L));
    assertThat(topics.tails().all()).extracting(PossibleTail::from).containsExactly(0L, 0L);
  }

  @Test
  void soIsWhatIsLeftOfOneThatNothingNames() {
    found(1, 0, null, 8, 8);
    found(3, 12, before(2, 8, 12), 20, 20);
    copies.add(DISKS.get(2), new FenceTopic.Copies(List.of(), List.of(), 3, null, false));

    assertRebuiltAs(tuple(3L, 20L));
    assertThat(topics.tails().all()).extracting(PossibleTail::from).containsExactly(0L, 0L);
  }

  @Test
  void butItStaysInTheTopicIfNoCopyShowsWhatTheExpiryLeft() {
    sealAt(8);
    found(1, 0, null, 8, 8);
    found(2, 8, before(1, 0, 8), 11, 11);
    copies.add(DISKS.get(2), new FenceTopic.Copies(List.of(), List.of(), 50, null, false));

    assertRebuiltAs(tuple(1L, 8L), tuple(2L, 11L));
    assertThat(topics.tails().all()).isEmpty();
  }

  @Test
  void aLongHistoryIsChainedAFewSegmentsAtATime() {
    found(1, 0, null, 1, 1);
    for (long number = 2; number <= 1000; number++) {
      found(number, number - 1, before(number - 1, number - 2, number - 1), number, number);
    }

    var chain = new SegmentChain(topic(), copies);
    int chained = 0;
    for (boolean finished = false; !finished; chained = chain.findings().size()) {
      finished = chain.advance(10);
      assertThat(chain.findings().size() - chained).isLessThanOrEqualTo(10);
    }

    assertThat(chain.findings()).hasSize(1000);
    assertThat(chain.predecessors()).containsExactly(before(1000, 999, 1000));
  }

  @Test
  void theTailsOfALongHistoryThatWasTakenBackFitInCommands() {
    for (long number = 1; number <= 20_000; number++) {
      found(number, number, null, number + 1);
    }

    List<RecoveryStep> steps = ArcRebuild.asTails(new TopicName("a".repeat(200)), copies);

    assertThat(steps.stream().mapToInt(step -> ((RecoveryStep.Adopt) step).findings().size()).sum())
        .isEqualTo(20_000);
    assertThat(steps.stream().map(step -> Codec.of(RecoveryStep.class).encode(step).length()))
        .allMatch(bytes -> bytes < MessageSizes.MAX_COMMAND_BYTES);
  }

  /** Twice, as after a failover. Each is a segment's number and end. */
  private void assertRebuiltAs(Tuple... segments) {
    for (int attempt = 0; attempt < 2; attempt++) {
      apply(new TopicCommand.Recover(new RecoveryStep.Declare(ID, NAME, TopicSettings.DEFAULT)));
      var chain = new SegmentChain(topic(), copies);
      assertThat(chain.advance(Integer.MAX_VALUE)).isTrue();
      for (List<Finding> findings : chain.findings()) {
        apply(new TopicCommand.Recover(new RecoveryStep.Adopt(ID, findings)));
      }
      assertThat(topic().sealedSegments().oldest(9))
          .as("segments")
          .extracting(each -> each.id().number(), SealedSegment::end)
          .containsExactly(segments);
    }
  }

  private void sealAt(long end) {
    sealAt(end, 0);
  }

  private void sealAt(long end, long nextNumber) {
    List<SegmentId> first = List.of(topic().rangeAt(0).id());
    SealPlan roll = SealPlan.roll(KeyRange.ALL);
    apply(new TopicCommand.BeginSeal(NAME, first, roll));
    apply(
        new TopicCommand.FinishSeal(
            NAME,
            first,
            List.of(summary(end)),
            roll,
            List.of(PLACEMENT),
            List.of(),
            0,
            nextNumber));
  }

  private void found(long number, long start, @Nullable Predecessor before, long... ends) {
    var segment = new Segment(new SegmentId(ID, number), KeyRange.ALL, start, PLACEMENT);
    var descriptor =
        new SegmentDescriptor(
            NAME,
            TopicSettings.DEFAULT,
            0,
            1,
            segment,
            Stream.ofNullable(before).toList(),
            false,
            List.of(),
            0,
            term,
            term,
            null);
    for (int i = 0; i < ends.length; i++) {
      var copy = new FenceTopic.Copy(descriptor, summary(ends[i]), ends[i], false, List.of(), 0);
      copies.add(DISKS.get(i), new FenceTopic.Copies(List.of(copy), List.of(), 0, null, false));
    }
  }

  private void foundMarked(DiskId holder, long from) {
    foundFirst(holder, new TailMark(from, false), false);
  }

  /** A copy of the first segment, with ten records. */
  private void foundFirst(DiskId holder, @Nullable TailMark mark, boolean unaudited) {
    var segment = new Segment(new SegmentId(ID, 1), KeyRange.ALL, 0, PLACEMENT);
    var descriptor =
        new SegmentDescriptor(NAME, TopicSettings.DEFAULT, 0, 1, segment, List.of(), false)
            .withTail(mark);
    var copy = new FenceTopic.Copy(descriptor, summary(10), 10, false, List.of(), 0);
    copies.add(holder, new FenceTopic.Copies(List.of(copy), List.of(), 0, null, unaudited));
  }

  private void finishTasksOf(DiskId disk) {
    topics
        .replicaTasks()
        .tasksOf(disk)
        .forEach(task -> apply(new TopicCommand.FinishReplicaTask(disk, task, null)));
  }

  private static Predecessor before(long number, long start, long end) {
    return new Predecessor(number, KeyRange.ALL, start, end, 0);
  }

  private static CopySummary summary(long end) {
    return new CopySummary(end, end, 0, Map.of());
  }

  private Topic topic() {
    return requireNonNull(topics.find(ID));
  }

  private void apply(TopicCommand command) {
    assertThat(topics.apply(command)).isInstanceOf(Result.Ok.class);
  }
}
