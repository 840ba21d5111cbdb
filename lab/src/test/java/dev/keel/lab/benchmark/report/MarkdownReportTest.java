package dev.keel.lab.benchmark.report;

import static dev.keel.lab.benchmark.report.SampleResults.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.result.RunResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkdownReportTest {
  private static String render(RunResult... runs) {
    return MarkdownReport.render(List.of(runs));
  }

  @Test
  void systemsStandSideBySideWithMedianRangeAndWorstStall() {
    String report =
        render(run("kafka", 1, 8), run("keel", 3, 30), run("keel", 1, 10), run("keel", 2, 11.5));

    assertThat(report)
        .contains("|  | keel | kafka |")
        .contains("| `seeds` | 1, 2, 3 | 1 |")
        .contains("the target is 25 | 11.5 (10 to 30) | **8** |")
        .contains("of the worst seed | 3,000 | **800** |")
        .contains("by server CPU | 8,696 (3,333 to 10,000) | **12,500** |")
        .contains("three replicas | not reached | not reached |")
        .contains("- kafka: a result to quote needs three")
        .doesNotContain("- keel: a result to quote", "catch_up_s");
  }

  @Test
  void oneRunThatIsNotCorrectWithholdsEverySpeedOfItsSystem() {
    String report =
        render(
            run("keel", 1, 7.77), run("keel", 2, 7.77, "An event was lost."), run("kafka", 1, 20));

    assertThat(report)
        .contains("| `correct` | no (1 of 2 runs) | yes |")
        .contains("the target is 25 | not correct | 20 |")
        .contains("- keel, seed 2: An event was lost.")
        .doesNotContain("7.77", "777", "12,870");
  }

  @Test
  void aMissingSeedIsPointedOut() {
    assertThat(render(run("keel", 1, 5), run("keel", 2, 5), run("keel", 4, 5)))
        .contains("- keel: a result to quote needs three or more consecutive seeds.");
  }

  @Test
  void runsAtDifferentRatesAreNotCompared() {
    String report =
        render(
            run("keel", 1, 5),
            SampleResults.atRate(0.5, "kafka", 1, 5),
            run("keel", 1, 5).withCapacity(40_000));

    assertThat(report.lines().filter(line -> line.startsWith("### ferry")))
        .containsExactly(
            "### ferry", "### ferry, at 0.5 times the rate", "### ferry, capacity search");
    assertThat(report).contains("meets the target | 40,000 |");
  }

  @Test
  void aCapacitySearchRanksNothingButCapacity() {
    String report =
        render(
            run("keel", 1, 5).withCapacity(100),
            SampleResults.atRate(2, "kafka", 1, 20).withCapacity(200));

    assertThat(report)
        .contains("meets the target | 100 | **200** |", "the target is 25 | 5 | 20 |");
  }

  @Test
  void settingsAndTheMachineAreStated() {
    assertThat(render(run("keel", 1, 5)))
        .contains("8 cores of Abacus, 32 GiB of memory")
        .contains("| `flush_p50_ms` of a small append | 0.5 |")
        .contains("| acks | \\<all\\|most> |");
  }
}
