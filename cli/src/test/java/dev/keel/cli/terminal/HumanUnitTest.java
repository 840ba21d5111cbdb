package dev.keel.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HumanUnitTest {
  @ParameterizedTest
  @CsvSource({
    "MILLIS, 500ms, 500",
    "MILLIS, 5m, 300000",
    "MILLIS, 7d, 604800000",
    "BYTES, 1023B, 1023",
    "BYTES, 10GiB, 10737418240"
  })
  void anAmountIsShownAsItWasWritten(HumanUnit unit, String text, long amount) {
    assertThat(unit.parse(text)).isEqualTo(amount);
    assertThat(unit.format(amount)).isEqualTo(text);
  }

  @Test
  void bytesAndZeroNeedNoUnit() {
    assertThat(HumanUnit.BYTES.parse("4096")).isEqualTo(4096);
    assertThat(HumanUnit.MILLIS.parse("0")).isZero();
  }

  @Test
  void anAmountBetweenUnitsHasADecimal() {
    assertThat(HumanUnit.BYTES.format(1536)).isEqualTo("1.5KiB");
  }

  @ParameterizedTest
  @CsvSource({"MILLIS, 5", "MILLIS, -1s", "MILLIS, 999999999999999d", "BYTES, 1GB", "BYTES, ''"})
  void whatIsAmbiguousOrTooLargeIsRefused(HumanUnit unit, String text) {
    assertThatThrownBy(() -> unit.parse(text)).hasMessageStartingWith("'" + text + "' is not a ");
  }
}
