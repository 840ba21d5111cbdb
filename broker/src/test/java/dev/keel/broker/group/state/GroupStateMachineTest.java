package dev.keel.broker.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class GroupStateMachineTest {
  private static final GroupName BILLING = new GroupName("billing");
  private static final TopicName ARRIVALS = new TopicName("arrivals");
  private static final TopicId ID = new TopicId(1);
  private static final Term TERM = new Term(5);

  private final GroupStateMachine groups = new GroupStateMachine();
  private TopicLayout layout = new TopicLayout(ARRIVALS, ID, 1, KeyRange.cut(8));
  private long nonces;

  @Property(tries = 300)
  void noKeyHasTwoOwnersAndReleasesEndInAnEvenShare(
      @ForAll @Size(max = 40) List<@IntRange(max = 999) Integer> choices) {
    GroupStateMachineTest fresh = new GroupStateMachineTest();
    fresh.join();
    choices.forEach(fresh::changeAtRandom);
    fresh.releaseAll();

    List<Long> shares = fresh.group().members().stream().map(fresh::rangesOf).toList();
    assertThat(shares.stream().mapToLong(share -> share).sum())
        .isEqualTo(fresh.layout.ranges().size());
    assertThat(Collections.max(shares) - Collections.min(shares)).isLessThanOrEqualTo(1);
  }

  @Test
  void aNewMemberTakesItsShareAndNothingElseMoves() {
    IntStream.range(0, 3).forEach(i -> join());
    releaseAll();
    List<Member> before = group().members();

    join();
    releaseAll();

    for (int i = 0; i < before.size(); i++) {
      assertThat(keysOf(before.get(i)).containsAll(keysOf(group().members().get(i)))).isTrue();
    }
    assertThat(group().members()).extracting(this::rangesOf).containsOnly(2L);
  }

  @Test
  void theTokenIsCheckedWhenACommitIsApplied() {
    join();
    var commit = commit(group().members().getFirst(), false);

    assertThat(groups.apply(commit, new Term(6)))
        .isInstanceOfSatisfying(
            Result.Failed.class,
            failed -> assertThat(failed.failure().code()).isEqualTo(ErrorCode.STALE_TERM));
    join();
    assertThat(groups.apply(commit, TERM))
        .isInstanceOfSatisfying(
            Result.Failed.class,
            failed -> assertThat(failed.failure().code()).isEqualTo(ErrorCode.STALE_GENERATION));
    assertThat(group().subscribedTopics().getFirst().committed()).isEqualTo(StepFunction.ZERO);
  }

  @Test
  void aLateCopyOfAJoinDoesNotBringBackAMemberThatLeft() {
    GroupChange join = newcomer();
    rebalance(join);
    rebalance(new GroupChange.Remove(group().members().getFirst().id()));

    rebalance(join);

    assertThat(group().members()).isEmpty();
  }

  @Test
  void aJoinIsNotHeldUpByTheLeaveOfAnEarlierMember() {
    join();
    GroupChange join = newcomer();

    rebalance(new GroupChange.Remove(group().members().getFirst().id()), join);

    assertThat(group().members()).hasSize(1);
  }

  @Test
  void ofTwoJoinsThatEachResolvedAStartOnlyTheFirstSetsIt() {
    join();

    var later = new GroupChange.Admit.Subscription(layout, KeySet.ALL.at(9));
    rebalance(GroupChange.Admit.of(nonces++, List.of(later), groups.generationOf(BILLING)));

    assertThat(group().members()).hasSize(2);
    assertThat(group().subscribedTopics().getFirst().committed()).isEqualTo(StepFunction.ZERO);
  }

  @Test
  void aLateDeletionSparesAGroupThatHasBeenUsedSince() {
    joinAndLeave();
    var deletion = new GroupCommand.Delete(BILLING, group().generation());

    joinAndLeave();

    assertThat(groups.apply(deletion, TERM)).isInstanceOf(Result.Failed.class);
    assertThat(groups.all()).hasSize(1);
  }

  @Test
  void releasesUnderOneTokenPassOnTogetherInTheNextGeneration() {
    rebalance(newcomer(), newcomer(), newcomer(), newcomer());
    rebalance(newcomer(), newcomer(), newcomer(), newcomer());
    Group before = group();

    before.members().forEach(member -> groups.apply(commit(member, true), TERM));
    assertThat(group().members()).isEqualTo(before.members());
    rebalance();

    assertThat(group().generation()).isEqualTo(before.generation().next());
    assertThat(group().members()).extracting(this::rangesOf).containsOnly(1L);
  }

  @Test
  void aReleaseGivesUpOnlyTheKeysThatWereRevokedWhenItWasCommitted() {
    join();
    join();
    groups.apply(commit(group().members().getFirst(), true), TERM);

    rebalance(newcomer(), newcomer());
    rebalance();

    assertThat(rangesOf(group().members().getFirst())).isEqualTo(4);
  }

  @Test
  void aLateRebalanceDoesNotBringBackADeletedGroup() {
    joinAndLeave();
    groups.apply(new GroupCommand.Delete(BILLING, group().generation()), TERM);

    rebalance(new GroupChange.Relayout(layout));

    assertThat(groups.all()).isEmpty();
  }

  private void joinAndLeave() {
    join();
    rebalance(new GroupChange.Remove(group().members().getFirst().id()));
  }

  private void changeAtRandom(int choice) {
    Group before = group();
    Member member = before.members().get(choice / 4 % before.members().size());
    switch (choice % 4) {
      case 0 -> join();
      case 1 -> {
        if (before.members().size() > 1) {
          rebalance(new GroupChange.Remove(member.id()));
        } else {
          groups.apply(commit(member, false), TERM);
        }
      }
      case 2 -> groups.apply(commit(member, true), TERM);
      default -> {
        layout =
            new TopicLayout(ARRIVALS, ID, layout.version() + 1, KeyRange.cut(1 + choice / 4 % 12));
        rebalance(new GroupChange.Relayout(layout));
      }
    }
    assertThat(group().members().stream().mapToDouble(each -> keysOf(each).share()).sum())
        .isEqualTo(
            group().members().stream()
                .map(GroupStateMachineTest::keysOf)
                .reduce(KeySet.NONE, KeySet::plus)
                .share());
    assertThat(group().generation().isAfter(before.generation()))
        .isEqualTo(!group().members().equals(before.members()));
  }

  private void releaseAll() {
    for (int round = 0; round < 100; round++) {
      group().members().stream()
          .filter(Member::isRevoking)
          .findFirst()
          .ifPresent(member -> groups.apply(commit(member, true), TERM));
      rebalance();
    }
    assertThat(group().members()).noneMatch(Member::isRevoking);
  }

  private void join() {
    rebalance(newcomer());
  }

  private GroupChange newcomer() {
    return GroupChange.Admit.of(
        nonces++,
        List.of(new GroupChange.Admit.Subscription(layout, StepFunction.ZERO)),
        groups.generationOf(BILLING));
  }

  private void rebalance(GroupChange... changes) {
    groups.apply(new GroupCommand.Rebalance(BILLING, List.of(changes)), TERM);
  }

  private GroupCommand commit(Member member, boolean release) {
    Generation now = group().generation();
    DecodedCursor cursor =
        new DecodedCursor(
            Map.of(ID, keysOf(member).at(9)), new DecodedCursor.Issuer(BILLING, now, member.id()));
    return new GroupCommand.CommitCursor(
        BILLING, member.id(), new FencingToken(TERM, now), cursor, release);
  }

  private Group group() {
    return groups.all().iterator().next();
  }

  private long rangesOf(Member member) {
    return layout.ranges().stream()
        .filter(range -> keysOf(member).containsAll(KeySet.of(range)))
        .count();
  }

  private static KeySet keysOf(Member member) {
    return member.ownedKeys().getFirst().keys();
  }
}
