package dev.keel.lab.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacitySearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.07, 0.9, 1, 1.01, 3.3, 40})
  void theFactorFoundMetTheTargetAndIsWithinFivePercentOfTheLimit(double limit) throws Exception {
    assertThat(CapacitySearch.search(1, factor -> factor <= limit)).isBetween(limit / 1.05, limit);
  }

  @Test
  void aSystemThatNeverMeetsTheTargetHasNoCapacity() throws Exception {
    assertThat(CapacitySearch.search(1, factor -> false)).isZero();
  }
}
