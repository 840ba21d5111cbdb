package dev.keel.broker.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Done;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SharedFloor;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever entries are applied, the arrays and ranges of a vnode's groups stay within 16 MiB. */
class GroupBudgetTest {
  private static final TopicName TOPIC = new TopicName("arrivals");
  private static final TopicId ID = new TopicId(1);
  private static final Term TERM = new Term(1);
  private static final StepFunction FINE =
      new StepFunction(
          LongStream.range(0, DecodedCursor.MAX_STEPS).toArray(),
          LongStream.range(0, DecodedCursor.MAX_STEPS).map(step -> step % 2).toArray());
  private static final List<GroupName> NAMES = names("mine.", 600);

  private GroupStateMachine groups = new GroupStateMachine();
  private long nonces;
  private String owner = "tenant";

  @AfterEach
  void theStateIsWithinTheBudget() {
    assertThat(groups.all().stream().mapToLong(GroupBudgetTest::leastBytesOf).sum())
        .isLessThanOrEqualTo(16 << 20);
  }

  @Test
  void joinsFromFineCursors() {
    NAMES.forEach(name -> join(name, FINE));
  }

  @Test
  void commitsOfFineCursors() {
    NAMES.forEach(name -> join(name, StepFunction.ZERO));

    NAMES.forEach(name -> commit(name, FINE));
  }

  @Test
  void handoversOfFineCursors() {
    for (GroupName name : NAMES.subList(0, 30)) {
      join(name, FINE);
    }

    for (int round = 0; round < 4; round++) {
      for (Group group : List.copyOf(groups.all())) {
        leave(group.name());
        join(group.name(), FINE);
      }
    }
  }

  @Test
  void splitsOfATopicWithManyGroups() {
    NAMES.forEach(name -> join(name, StepFunction.ZERO));

    var wide = new GroupChange.Relayout(new TopicLayout(TOPIC, ID, 2, KeyRange.cut(1024)));
    NAMES.forEach(name -> rebalance(name, wide));
  }

  @Test
  void aRestoredReplicaHasNoMoreRoom() {
    for (GroupName name : NAMES) {
      join(name, FINE);
      groups = groups.select(all -> true);
    }
  }

  @Test
  void anEarlierGroupGoesOnAndADeletionMakesRoom() {
    GroupName billing = new GroupName("billing");
    join(billing, StepFunction.ZERO);
    NAMES.forEach(name -> join(name, FINE));

    leave(billing);
    join(billing, StepFunction.ZERO);
    assertThat(commit(billing, StepFunction.flat(9))).isEqualTo(Result.ok(Done.DONE));

    assertThat(groups.find(NAMES.getLast())).isInstanceOf(Result.Failed.class);
    GroupName first = NAMES.getFirst();
    leave(first);
    groups.apply(new GroupCommand.Delete(first, groups.generationOf(first)), TERM);
    join(NAMES.getLast(), FINE);
    assertThat(groups.find(NAMES.getLast())).isInstanceOf(Result.Ok.class);
  }

  @Test
  void theHandoversOfOldGroupsLeaveRoomForNewOnes() {
    List<GroupName> old = names("old.", 2_500);
    old.forEach(name -> join(name, StepFunction.ZERO));
    for (int restarts = 0; restarts < 16; restarts++) {
      for (GroupName name : old) {
        leave(name);
        join(name, StepFunction.ZERO);
      }
    }

    names("new.", 2_000).forEach(name -> join(name, StepFunction.ZERO));

    assertThat(groups.all().size()).isEqualTo(4_500);
  }

  @Test
  void aGroupCommitsAfterASplitThoughOthersHaveTakenAllTheRoom() {
    GroupName billing = new GroupName("billing");
    join(billing, StepFunction.ZERO);
    NAMES.forEach(name -> join(name, StepFunction.ZERO));
    for (int members = 0; members < 64; members++) {
      NAMES.forEach(name -> join(name, StepFunction.ZERO));
    }
    for (int ranges = 2; ranges <= 8; ranges++) {
      var split =
          new GroupChange.Relayout(new TopicLayout(TOPIC, ID, ranges, KeyRange.cut(ranges)));
      NAMES.forEach(name -> rebalance(name, split));
    }

    var inEighths = new StepFunction.Builder();
    KeyRange.cut(8).forEach(range -> inEighths.add(range.from(), range.to(), 1 + range.from()));

    assertThat(commit(billing, inEighths.build())).isEqualTo(Result.ok(Done.DONE));
  }

  @Test
  void sharedFloorsOfATopicWithManyGroups() {
    List<KeyRange> ranges = KeyRange.cut(1024);
    var wide = new GroupChange.Relayout(new TopicLayout(TOPIC, ID, 2, ranges));
    List<SharedFloor> floors =
        Stream.iterate(512, count -> count > 0, count -> count / 2)
            .flatMap(count -> KeyRange.cut(count).stream())
            .map(keys -> new SharedFloor(keys, 9))
            .toList();
    var floored = new GroupChange.Relayout(new TopicLayout(TOPIC, ID, 3, ranges, floors));
    NAMES.forEach(name -> join(name, StepFunction.ZERO));
    NAMES.forEach(name -> rebalance(name, wide));
    NAMES.forEach(name -> rebalance(name, floored));
  }

  @Test
  void aSmallerHeapOrMoreVnodesLowerTheBudgetForGood() {
    long limit = GroupBudget.limitFor(512 << 20, 64, 3);
    assertThat(GroupBudget.limitFor(4L << 30, 512, 3)).isEqualTo(limit).isEqualTo(2 << 20);
    groups.apply(new GroupCommand.SetBudget(limit), TERM);
    groups = groups.select(all -> true);

    NAMES.forEach(name -> join(name, FINE));

    assertThat(groups.all().stream().mapToLong(GroupBudgetTest::leastBytesOf).sum())
        .isLessThanOrEqualTo(limit);
  }

  /** Six brokers become five, which is the control, or three. */
  @ParameterizedTest
  @ValueSource(ints = {5, 3})
  void aMemberIsReplacedAfterTheClusterHasShrunk(int brokers) {
    groups.apply(new GroupCommand.SetBudget(GroupBudget.limitFor(1L << 30, 64, 6)), TERM);
    List<GroupName> names = names("old.", 3_500);
    names.forEach(name -> join(name, StepFunction.ZERO));
    groups.apply(new GroupCommand.SetBudget(GroupBudget.limitFor(1L << 30, 64, brokers)), TERM);

    leave(names.getFirst());
    join(names.getFirst(), StepFunction.ZERO);

    assertThat(((Result.Ok<Group>) groups.find(names.getFirst())).value().members())
        .as("the members of a group that existed")
        .hasSize(1);
  }

  @Test
  void halfOfAGroupsMembersAreReplacedWithNoRoomAtAllThoughItsTopicHasSplit() {
    GroupName billing = new GroupName("billing");
    IntStream.range(0, 4).forEach(member -> join(billing, StepFunction.ZERO));
    groups.apply(new GroupCommand.SetBudget(0), TERM);
    leave(billing);
    leave(billing);
    groups = groups.select(all -> true);

    var split =
        new GroupChange.Admit.Subscription(new TopicLayout(TOPIC, ID, 2, KeyRange.cut(2)), null);
    List<GroupChange> joins =
        Stream.<GroupChange>generate(
                () -> GroupChange.Admit.of(nonces++, List.of(split), groups.generationOf(billing)))
            .limit(3)
            .toList();
    groups.apply(new GroupCommand.Rebalance(billing, joins), TERM);

    assertThat(membersOf(billing)).hasSize(4);
  }

  @Test
  void anOwnerThatTakesAllThatItCanLeavesRoomForAnother() {
    owner = "flood";
    List<GroupName> flood = names("flood.", 12_000);
    for (int members = 0; members < 3; members++) {
      flood.forEach(name -> join(name, StepFunction.ZERO));
    }
    assertThat(groups.find(flood.getLast())).isInstanceOf(Result.Failed.class);
    groups = groups.select(all -> true);

    owner = "tenant";
    for (GroupName name : NAMES) {
      join(name, StepFunction.ZERO);
      join(name, StepFunction.ZERO);
    }

    assertThat(groups.find(NAMES.getLast())).isInstanceOf(Result.Ok.class);
    assertThat(membersOf(NAMES.getLast())).hasSize(2);
  }

  private List<Member> membersOf(GroupName name) {
    return ((Result.Ok<Group>) groups.find(name)).value().members();
  }

  private static List<GroupName> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> new GroupName(prefix + i)).toList();
  }

  private void join(GroupName name, StepFunction start) {
    var subscription =
        new GroupChange.Admit.Subscription(new TopicLayout(TOPIC, ID, 1, KeyRange.cut(1)), start);
    rebalance(
        name,
        GroupChange.Admit.of(nonces++, List.of(subscription), groups.generationOf(name)).by(owner));
  }

  private void leave(GroupName name) {
    rebalance(name, new GroupChange.Remove(memberOf(name)));
  }

  private void rebalance(GroupName name, GroupChange change) {
    groups.apply(new GroupCommand.Rebalance(name, List.of(change)), TERM);
  }

  private Result<Done> commit(GroupName name, StepFunction positions) {
    var token = new FencingToken(TERM, groups.generationOf(name));
    var issuer = new DecodedCursor.Issuer(name, token.generation(), memberOf(name));
    var cursor = new DecodedCursor(Map.of(ID, positions), issuer);
    return groups.apply(
        new GroupCommand.CommitCursor(name, memberOf(name), token, cursor, false), TERM);
  }

  private MemberId memberOf(GroupName name) {
    return membersOf(name).getFirst().id();
  }

  /** A step is two longs, a range is an object of two longs, and a shared floor has a range. */
  private static long leastBytesOf(Group group) {
    SubscribedTopic topic = group.subscribedTopics().getFirst();
    long steps =
        topic.cursor().starts().length
            + group.handovers().kept().stream().mapToLong(HandoverHistory.Handover::steps).sum();
    return 16 * steps
        + 32L * topic.layout().ranges().size()
        + 56L * topic.layout().sharedFloors().size();
  }
}
