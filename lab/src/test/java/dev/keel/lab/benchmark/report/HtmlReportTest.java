package dev.keel.lab.benchmark.report;

import static dev.keel.lab.benchmark.report.SampleResults.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class HtmlReportTest {
  @Test
  void thePageLoadsNothingAndEscapesWhatItQuotes() {
    String page = HtmlReport.render(List.of(run("keel", 1, 5, "<script>")));

    assertThat(page)
        .contains("&lt;script>", "&lt;all|most>", "font-family")
        .doesNotContain("<script", "<link", "src=", "url(", "@import", "//");
  }

  @Test
  void phasesAndFaultsAreMarkedAndEachTenfoldWaitIsOneStepHigher() {
    String page = HtmlReport.render(List.of(run("a", 1, 1), run("b", 1, 10), run("c", 1, 100)));

    List<Double> heights =
        Pattern.compile("<polyline .*? points=\"[\\d.]+,([\\d.]+)")
            .matcher(page)
            .results()
            .limit(3)
            .map(match -> Double.valueOf(match.group(1)))
            .toList();
    assertThat(heights).containsExactly(100.7, 177.3, 254.0);
    assertThat(page).contains(">warm-up<", ">phase 1<", ">kill<", "class=\"strike\" d=\"M524.0 ");
  }

  @Test
  void aSystemThatIsNotCorrectIsNotDrawn() {
    String page = HtmlReport.render(List.of(run("keel", 1, 7.77, "Lost."), run("kafka", 1, 20)));

    assertThat(page)
        .contains("<polyline class=\"colour-1\"")
        .doesNotContain("<polyline class=\"colour-0\"", "7.77");
  }
}
