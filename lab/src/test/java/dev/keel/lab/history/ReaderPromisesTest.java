package dev.keel.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderPromisesTest {
  private static final String LOG = "a1 b1 a2 a3 b2";

  private final Story story = new Story();

  @BeforeEach
  void publish() {
    story.publish(LOG);
  }

  @Test
  void aCursorStandsAfterAllThatItsChainOfReadersReceived() {
    Mark first = story.read("first", new Beginning.Earliest(), "b1 a1");
    story.add(new Operation.Reshape(story.ok("operator"), Story.TOPIC));
    Mark second = story.read("second", new Beginning.Saved(first), "a2");
    story.read("third", new Beginning.Saved(second), "b2 a3");
    story.add(new Operation.Finish(story.ok("third")));

    Verdict verdict = story.audit(LOG);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached()).containsEntry(HardCase.RESUME_ACROSS_RESHAPE, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a3", "b2"})
  void findsAResumeThatSkips(String resumed) {
    Mark cursor = story.read("first", new Beginning.Earliest(), "a1");
    story.read("second", new Beginning.Saved(cursor), resumed);
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsAResumeThatReplays() {
    Mark cursor = story.read("first", new Beginning.Earliest(), "a1 a2");
    story.read("second", new Beginning.Saved(cursor), "a2 a3");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_REPLAY);
  }

  @Test
  void findsAnotherOrder() {
    story.read("reader", new Beginning.Earliest(), "a1 a3 a2");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS, Promise.NO_REPLAY);
  }

  @Test
  void findsAKeyThatIsNeverReached() {
    story.read("reader", new Beginning.Earliest(), "a1 a2 a3");
    story.add(new Operation.Finish(story.ok("reader")));
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsALatestThatNeverGetsANewKey() {
    story.read("reader", new Beginning.Latest(), "");
    story.add(new Operation.Finish(story.ok("reader")));
    assertThat(story.broken(LOG)).isEmpty();
    story.publish("c1");
    assertThat(story.broken(LOG + " c1")).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsALatestThatIsBehind() {
    story.read("reader", new Beginning.Latest(), "a3");
    assertThat(story.broken(LOG)).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsALatestThatSkipsWhatCameAfterIt() {
    story.add(new Operation.Open(story.ok("reader"), Story.TOPIC, new Beginning.Latest()));
    story.publish("a4 a5");
    story.add(new Operation.Read(story.ok("reader"), Story.events("a5")));
    assertThat(story.broken(LOG + " a4 a5")).containsExactly(Promise.NO_GAPS);
  }
}
