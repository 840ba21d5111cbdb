package dev.keel.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replays each fuzzer's corpus, without Jazzer. */
class CorpusTest {
  @ParameterizedTest
  @EnumSource(FuzzTarget.class)
  void noInputShowsABug(FuzzTarget target) {
    assertThat(target.corpus()).isNotEmpty().allSatisfy(target.start());
  }
}
