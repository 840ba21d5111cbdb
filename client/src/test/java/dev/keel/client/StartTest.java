package dev.keel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keel.common.KeelException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartTest {
  private static final long THREE_O_CLOCK = 1_799_074_800_000L;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-04T15:00:00Z",
        "2027-01-04t15:00z",
        "2027-01-04T15:00:00+0000",
        "2027-01-04 15:00:00+00:00",
        "2027-01-04 16:00:00+01",
        "2027-01-04T20:30+05:30",
        "2027-01-04 20:30:00 +0530",
        "2027-01-04 11:30-03:30",
        "2027-01-04+15:00:00+00:00",
        "2027-01-04 15:00 UTC",
        "2027-01-04 15:00:00 +0000 UTC",
        "2027-01-04T16:00+01:00[Europe/Paris]",
        "20270104T150000Z",
        "Mon, 04 Jan 2027 15:00:00 GMT",
        "Mon, 4 Jan 2027 16:00:00 +0100",
        "Mon Jan  4 15:00:00 UTC 2027",
        "1799074800000",
        "\uFEFF 2027-01-04T15:00:00Z\r\n"
      })
  void everySpellingOfAnInstantIsThatInstant(String text) {
    assertThat(Start.parse(text)).isEqualTo(new Start.At(THREE_O_CLOCK));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-04 15:00:00.25+00", "2027-01-04T15:00:00,250000000+00:00"})
  void aFractionOfASecondCounts(String text) {
    assertThat(Start.parse(text)).isEqualTo(new Start.At(THREE_O_CLOCK + 250));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yesterday",
        "",
        "1h",
        "42",
        "2027-01-04",
        "2027-01-04T15:00:00",
        "2027-01-04+01:00",
        "2027-01-04 15:00 CST",
        "01/04/2027 15:00Z",
        "2027-02-30T15:00Z",
        "2027-02-30 15:00Z",
        "2027-01-04 15:00+01:00 UTC",
        "1799074800",
        "1799074800000000",
        "202701041500",
        "20270104150000"
      })
  void anythingElseIsRefusedWithAnExample(String text) {
    assertThatExceptionOfType(KeelException.class)
        .isThrownBy(() -> Start.parse(text))
        .withMessageContaining("2027-01-04T15:00:00Z");
  }

  @Test
  void theWordsMayHaveCapitals() {
    assertThat(Start.parse("EARLIEST")).isEqualTo(Start.EARLIEST);
    assertThat(Start.parse("Latest\n")).isEqualTo(Start.LATEST);
  }
}
