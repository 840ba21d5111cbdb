package dev.keel.lab.checker;

import static dev.keel.lab.checker.HistoryBuilder.token;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.checker.Operation.Pinned;
import dev.keel.protocol.group.FencingToken;
import org.junit.jupiter.api.Test;

class FencingPromisesTest {
  private static final FencingToken OLD = token(1, 1);

  private final HistoryBuilder story = new HistoryBuilder();

  @Test
  void aFetchThatSetOutInTimeMayBeAnsweredLate() {
    long early = story.now();
    story.publish("a1");
    story.answer(token(2, 1), null);
    story.fetch(story.okSince(early, "ann"), OLD, "a1");
    story.fetch(story.failed("ann", HistoryBuilder.REFUSED), OLD, "");

    Verdict verdict = story.audit("a1");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached())
        .containsKeys(CoverageCase.FETCH_OVERTAKEN, CoverageCase.STALE_TERM_REFUSED);
  }

  @Test
  void countsOnlyPinnedProbesAtTheEndOfThePauseThatDeposedTheirTerm() {
    story.add(new Pinned(story.ok("probe")));
    story.during(FaultEffect.PAUSED, "b1", () -> story.answer(token(2, 1), null));
    story.fetch(story.failed("probe", HistoryBuilder.REFUSED), OLD, "");
    story.fetch(story.failed("ann", HistoryBuilder.REFUSED), OLD, "");
    story.pass(3);
    story.fetch(story.failed("probe", HistoryBuilder.REFUSED), OLD, "");
    assertThat(story.audit("").reached())
        .containsEntry(CoverageCase.STALE_TERM_REFUSED, 3L)
        .containsEntry(CoverageCase.STALE_TERM_AT_WAKING, 1L);
  }

  @Test
  void findsAWaitingFetchServedAfterTheFence() {
    long early = story.now();
    story.answer(token(2, 1), null);
    story.publish("a1");
    story.fetch(story.okSince(early, "ann"), OLD, "a1");
    assertThat(story.broken("a1")).containsExactly(Promise.WAITING_FETCH_IS_FENCED);
  }

  @Test
  void aLingeringStreamMayBeGivenWhatWasSentInTimeAndGivenItTwice() {
    story.publish("a1");
    story.fetch(story.ok("ann"), OLD, "a1");
    long early = story.now();
    story.answer(token(2, 1), null);
    story.add(
        new Operation.Linger(
            story.okSince(early, "probe"), HistoryBuilder.GROUP, OLD, HistoryBuilder.events("a1")));

    Verdict verdict = story.audit("a1");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached()).containsKey(CoverageCase.PERMIT_OVERTAKEN);
  }

  @Test
  void findsALingeringStreamServedAfterTheFence() {
    long early = story.now();
    story.answer(token(1, 2), null);
    story.publish("a1");
    story.add(
        new Operation.Linger(
            story.okSince(early, "probe"), HistoryBuilder.GROUP, OLD, HistoryBuilder.events("a1")));

    assertThat(story.broken("a1")).containsExactly(Promise.WAITING_FETCH_IS_FENCED);
  }

  @Test
  void findsAnEmptyFetchWithAStaleTerm() {
    story.fetch(story.ok("bob"), token(2, 1), "");
    story.fetch(story.ok("ann"), OLD, "");
    assertThat(story.broken("")).containsExactly(Promise.STALE_IS_REFUSED);
  }

  @Test
  void findsACommitWithAStaleGeneration() {
    CursorRef cursor = story.fetch(story.ok("ann"), OLD, "");
    story.poll("bob", 2, "");
    story.add(new Operation.Commit(story.ok("ann"), HistoryBuilder.GROUP, OLD, cursor));
    assertThat(story.broken("")).containsExactly(Promise.STALE_IS_REFUSED);
  }

  @Test
  void findsATokenThatFalls() {
    story.answer(token(1, 2), null);
    story.answer(token(2, 1), null);
    assertThat(story.broken("")).containsExactly(Promise.TOKENS_RISE);
  }

  @Test
  void findsACommitAfterLeaving() {
    CursorRef cursor = story.poll("ann", 1, "");
    story.add(new Operation.Leave(story.ok("ann"), HistoryBuilder.GROUP));
    story.commit(cursor);
    assertThat(story.broken("")).containsExactly(Promise.LEFT_IS_REFUSED);
  }
}
