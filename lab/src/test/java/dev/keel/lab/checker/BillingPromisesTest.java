package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann has committed a1 and b1 in the first generation, and has a2 and b2 in hand. */
class BillingPromisesTest {
  private static final String LOG = "a1 b1 a2 b2 a3 b3 a4";

  private final HistoryBuilder story = new HistoryBuilder();
  private final CursorRef inHand = begin();

  private CursorRef begin() {
    story.publish(LOG);
    story.commit(story.poll("ann", 1, "a1 b1"));
    return story.poll("ann", 1, "a2 b2");
  }

  @Test
  void whatWasNotCommittedIsDeliveredAgain() {
    story.poll("bob", 2, "a2 a3");
    story.poll("ann", 2, "b3");
    story.query(2, "a2 b2");

    Verdict verdict = story.audit(LOG);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached()).containsEntry(CoverageCase.REDELIVERY, 1L);
  }

  @ParameterizedTest
  @CsvSource({"a2, UNKNOWN_COMMIT_DROPPED", "a3, UNKNOWN_COMMIT_TOOK_EFFECT"})
  void anUnknownCommitMayGoEitherWay(String resumed, CoverageCase way) {
    story.commit(story.failed("ann", HistoryBuilder.UNKNOWN), inHand);
    story.poll("bob", 2, resumed);
    assertThat(story.broken(LOG)).isEmpty();
    assertThat(story.audit(LOG).reached()).containsKey(way);
  }

  @Test
  void findsAKeyServedToTwoMembers() {
    story.commit(inHand);
    story.poll("bob", 1, "a3");
    assertThat(story.broken(LOG)).containsExactly(Promise.ONE_MEMBER_FOR_A_KEY);
  }

  @Test
  void findsAMemberThatSkips() {
    story.poll("ann", 1, "a4");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsASkipWithinAGenerationEvenToWhereACommitMayHaveReached() {
    story.commit(story.failed("ann", HistoryBuilder.UNKNOWN), story.poll("ann", 1, "a3"));
    story.poll("bob", 2, "a2 a4");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsASecondDeliveryWithNoResume() {
    story.poll("ann", 1, "a2");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_REPLAY);
  }

  @Test
  void findsACommittedRecordDeliveredAgain() {
    story.poll("bob", 2, "a1");
    assertThat(story.broken(LOG)).containsExactly(Promise.BILLED_ONCE);
  }

  @Test
  void findsACommitBehindTheSuccessorsBack() {
    story.poll("bob", 2, "a2");
    story.commit(inHand);
    assertThat(story.broken(LOG)).containsExactly(Promise.BILLED_ONCE);
  }

  @Test
  void findsARefusedCommitThatTookEffect() {
    story.commit(story.failed("ann", HistoryBuilder.REFUSED), inHand);
    story.poll("bob", 2, "a3");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS, Promise.ONLY_OWNERS_COMMIT);
  }

  @Test
  void findsACommitOfAnothersCursorThatTookEffect() {
    story.commit(story.ok("bob"), inHand);
    story.query(1, "a3");
    assertThat(story.broken(LOG))
        .containsExactlyInAnyOrder(Promise.ONLY_OWNERS_COMMIT, Promise.BILLED_ONCE);
  }

  @Test
  void findsAnOkForTheCursorOfAnEarlierStayThatMovedNothing() {
    HistoryBuilder story = new HistoryBuilder();
    story.publish(LOG);
    CursorRef former = story.poll("ann", 1, "a1 b1");
    story.commit(story.poll("bob", 2, "a1 b1"));
    story.commit(story.ok("ann-again"), former);
    assertThat(story.broken(LOG)).containsExactly(Promise.BILLED_ONCE);
  }

  @Test
  void findsAFetchThatGoesOnFromUncommittedRecordsOfAnEarlierStay() {
    story.commit(story.poll("bob", 2, "a2"));
    story.add(new Operation.Carry(story.refused("ann-again", ErrorCode.NOT_OWNER), inHand));
    assertThat(story.broken(LOG)).isEmpty();

    story.add(new Operation.Carry(story.ok("ann-again"), inHand));
    assertThat(story.broken(LOG)).containsExactly(Promise.BILLED_ONCE);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_OWNER", "UNKNOWN_MEMBER", "STALE_TERM", "STALE_GENERATION"})
  void findsTheRefusedResendOfAnOkCommit(ErrorCode code) {
    story.commit(inHand);
    story.commit(story.failed("ann-again", Failure.unknown(code, "Perhaps.")), inHand);
    assertThat(story.broken(LOG)).isEmpty();

    story.commit(story.refused("ann-again", code), inHand);
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsTheRefusedResendOfAnUnknownCommitThatTookEffect() {
    story.commit(story.failed("ann", HistoryBuilder.UNKNOWN), inHand);
    story.commit(story.refused("ann", ErrorCode.UNKNOWN_MEMBER), inHand);
    story.poll("bob", 2, "a3");
    assertThat(story.broken(LOG)).contains(Promise.NO_GAPS);
  }

  @ParameterizedTest
  @EnumSource
  void findsALibraryThatReleasedRecordsInHand(Outcome outcome) {
    Failure notOwner = Failure.refused(ErrorCode.NOT_OWNER, "No.").withOutcome(outcome);
    story.commit(story.failed("ann", notOwner), inHand);
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsACursorThatMovedBeforeItsCommit() {
    story.query(1, "a3");
    story.commit(inHand);
    assertThat(story.broken(LOG)).containsExactly(Promise.ONLY_OWNERS_COMMIT);
  }

  @Test
  void findsOneKeyBehindItsCommit() {
    story.commit(inHand);
    story.query(1, "a3 b2");
    assertThat(story.broken(LOG)).containsExactly(Promise.CURSOR_NEVER_BACK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"query query", "query resume", "resume query", "resume resume"})
  void findsAnUnknownCommitThatIsSeenAndThenUndone(String witnesses) {
    story.commit(story.failed("ann", HistoryBuilder.UNKNOWN), inHand);
    witness(witnesses.startsWith("query"), 2, "a3");
    witness(witnesses.endsWith("query"), 3, "a2");
    assertThat(story.broken(LOG)).containsExactly(Promise.CURSOR_NEVER_BACK);
  }

  @Test
  void findsAGroupThatSticksAfterHealing() {
    story.answer(HistoryBuilder.token(1, 1), null, HistoryBuilder.member(1, KeyRange.ALL));
    story.add(new Operation.Healed(story.ok("tester"), List.of(HistoryBuilder.GROUP)));
    story.commit(story.poll("ann", 1, "a3 b3"));
    assertThat(story.broken(LOG)).containsExactly(Promise.PROGRESS);

    story.commit(story.poll("ann", 1, "a4"));
    assertThat(story.broken(LOG)).isEmpty();
  }

  private void witness(boolean byQuery, long generation, String next) {
    if (byQuery) {
      story.query(generation, next);
    } else {
      story.poll("member-" + generation, generation, next);
    }
  }
}
