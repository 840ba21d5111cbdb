package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderPromisesTest {
  private static final String LOG = "a1 b1 a2 a3 b2";

  private final HistoryBuilder story = new HistoryBuilder();

  @BeforeEach
  void publish() {
    story.publish(LOG);
  }

  @Test
  void aCursorStandsAfterAllThatItsChainOfReadersReceived() {
    CursorRef first = story.read("first", new ReadStart.Earliest(), "b1 a1");
    story.add(new Operation.Reshape(story.ok("operator"), HistoryBuilder.TOPIC));
    CursorRef second = story.read("second", new ReadStart.Saved(first), "a2");
    story.read("third", new ReadStart.Saved(second), "b2 a3");
    story.add(new Operation.Finish(story.ok("third")));

    Verdict verdict = story.audit(LOG);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached()).containsEntry(CoverageCase.RESUME_ACROSS_RESHAPE, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a3", "b2"})
  void findsAResumeThatSkips(String resumed) {
    CursorRef cursor = story.read("first", new ReadStart.Earliest(), "a1");
    story.read("second", new ReadStart.Saved(cursor), resumed);
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsAResumeThatReplays() {
    CursorRef cursor = story.read("first", new ReadStart.Earliest(), "a1 a2");
    story.read("second", new ReadStart.Saved(cursor), "a2 a3");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_REPLAY);
  }

  @Test
  void findsAnotherOrder() {
    story.read("reader", new ReadStart.Earliest(), "a1 a3 a2");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS, Promise.NO_REPLAY);
  }

  @Test
  void findsAKeyThatIsNeverReached() {
    story.read("reader", new ReadStart.Earliest(), "a1 a2 a3");
    story.add(new Operation.Finish(story.ok("reader")));
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsALatestThatNeverGetsANewKey() {
    story.read("reader", new ReadStart.Latest(), "");
    story.add(new Operation.Finish(story.ok("reader")));
    assertThat(story.broken(LOG)).isEmpty();
    story.publish("c1");
    assertThat(story.broken(LOG + " c1")).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsALatestThatIsBehind() {
    story.read("reader", new ReadStart.Latest(), "a3");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsALatestThatSkipsWhatCameAfterIt() {
    story.add(new Operation.Open(story.ok("reader"), HistoryBuilder.TOPIC, new ReadStart.Latest()));
    story.publish("a4 a5");
    story.add(new Operation.Read(story.ok("reader"), HistoryBuilder.events("a5")));
    assertThat(story.broken(LOG + " a4 a5")).containsExactly(Promise.NO_GAPS);
  }
}
