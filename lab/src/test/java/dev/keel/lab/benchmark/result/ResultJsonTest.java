package dev.keel.lab.benchmark.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.report.SampleResults;
import org.junit.jupiter.api.Test;

class ResultJsonTest {
  private static final RunResult GOOD = SampleResults.run("keel", 1, 4);

  @Test
  void figuresStandAtTheTopUnderTheirNamesAndTheWholeComesBack() {
    String json = ResultJson.print(GOOD);

    assertThat(json)
        .startsWith("{\"correct\":true,\"meets_target\":true,\"violations\":0,")
        .contains("\"steady_p99_ms\":4.0", "\"repair_s\":\"not reached\"");
    assertThat(ResultJson.parse(json)).isEqualTo(GOOD);
  }

  @Test
  void aShortfallMissesTheTargetAndAnErrorMissesBoth() {
    RunResult slow =
        ResultJson.parse(
            ResultJson.print(GOOD).replace("\"shortfalls\":[]", "\"shortfalls\":[\"slow\"]"));
    RunResult wrong = SampleResults.run("keel", 1, 4, "lost");

    assertThat(ResultJson.print(slow)).startsWith("{\"correct\":true,\"meets_target\":false,");
    assertThat(ResultJson.print(wrong)).startsWith("{\"correct\":false,\"meets_target\":false,");
    assertThat(ResultTable.print(wrong)).contains("lost").doesNotContain("steady_p99_ms");
  }
}
