package dev.keel.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpellingTest {
  private static final List<String> WORDS =
      List.of("topic", "group", "dev", "arrivals", "arrivals-eu");

  @ParameterizedTest
  @CsvSource({
    "topics,topic",
    "gruop,group",
    "dve,dev",
    "Arrivals,arrivals",
    "arivals-ue,arrivals-eu"
  })
  void aSlipIsCorrected(String typed, String meant) {
    assertThat(Spelling.nearest(typed, WORDS)).contains(meant);
  }

  @ParameterizedTest
  @CsvSource({"departures", "x", "top", "group"})
  void anotherWordIsNot(String typed) {
    assertThat(Spelling.nearest(typed, WORDS)).isEmpty();
  }
}
