package dev.keel.lab.history;

import static dev.keel.lab.history.Story.token;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.history.Operation.Pinned;
import dev.keel.protocol.group.FencingToken;
import org.junit.jupiter.api.Test;

class FencingPromisesTest {
  private static final FencingToken OLD = token(1, 1);

  private final Story story = new Story();

  @Test
  void aFetchThatSetOutInTimeMayBeAnsweredLate() {
    long early = story.now();
    story.publish("a1");
    story.answer(token(2, 1), null);
    story.fetch(story.okSince(early, "ann"), OLD, "a1");
    story.fetch(story.failed("ann", Story.REFUSED), OLD, "");

    Verdict verdict = story.audit("a1");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached())
        .containsKeys(HardCase.FETCH_OVERTAKEN, HardCase.STALE_TERM_REFUSED);
  }

  @Test
  void countsOnlyPinnedProbesAtTheEndOfThePauseThatDeposedTheirTerm() {
    story.add(new Pinned(story.ok("probe")));
    story.during(Harm.PAUSED, "b1", () -> story.answer(token(2, 1), null));
    story.fetch(story.failed("probe", Story.REFUSED), OLD, "");
    story.fetch(story.failed("ann", Story.REFUSED), OLD, "");
    story.pass(3);
    story.fetch(story.failed("probe", Story.REFUSED), OLD, "");
    assertThat(story.audit("").reached())
        .containsEntry(HardCase.STALE_TERM_REFUSED, 3L)
        .containsEntry(HardCase.STALE_TERM_AT_WAKING, 1L);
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
        new Operation.Linger(story.okSince(early, "probe"), Story.GROUP, OLD, Story.events("a1")));

    Verdict verdict = story.audit("a1");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached()).containsKey(HardCase.PERMIT_OVERTAKEN);
  }

  @Test
  void findsALingeringStreamServedAfterTheFence() {
    long early = story.now();
    story.answer(token(1, 2), null);
    story.publish("a1");
    story.add(
        new Operation.Linger(story.okSince(early, "probe"), Story.GROUP, OLD, Story.events("a1")));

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
    Mark cursor = story.fetch(story.ok("ann"), OLD, "");
    story.poll("bob", 2, "");
    story.add(new Operation.Commit(story.ok("ann"), Story.GROUP, OLD, cursor));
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
    Mark cursor = story.poll("ann", 1, "");
    story.add(new Operation.Leave(story.ok("ann"), Story.GROUP));
    story.commit(cursor);
    assertThat(story.broken("")).containsExactly(Promise.LEFT_IS_REFUSED);
  }
}
