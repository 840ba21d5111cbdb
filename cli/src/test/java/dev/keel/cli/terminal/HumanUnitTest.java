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

  @ParameterizedTest
  @CsvSource({
    "MILLIS, 1.5h, 5400000",
    "MILLIS, 1h30m, 5400000",
    "MILLIS, ' 7 Days ', 604800000",
    "MILLIS, 5min, 300000",
    "BYTES, 1.5KiB, 1536",
    "BYTES, 2 mib, 2097152",
    "BYTES, 1Gi, 1073741824"
  })
  void otherClearSpellingsAreRead(HumanUnit unit, String text, long amount) {
    assertThat(unit.parse(text)).isEqualTo(amount);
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
  @CsvSource({
    "MILLIS, 5",
    "MILLIS, -1s",
    "MILLIS, 999999999999999d",
    "BYTES, 1GB",
    "BYTES, ''",
    "MILLIS, 6M",
    "MILLIS, 1h30",
    "MILLIS, 0.5ms",
    "MILLIS, 1.000s",
    "BYTES, 4 096"
  })
  void whatIsAmbiguousOrTooLargeIsRefused(HumanUnit unit, String text) {
    assertThatThrownBy(() -> unit.parse(text)).hasMessageStartingWith("'" + text + "' is not a ");
  }
}
