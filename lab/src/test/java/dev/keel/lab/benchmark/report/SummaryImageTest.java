package dev.keel.lab.benchmark.report;

import static dev.keel.lab.benchmark.report.SampleResults.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;

class SummaryImageTest {
  @Test
  void itIsWellFormedAndDrawsEachCorrectSystem() throws Exception {
    String svg =
        SummaryImage.render(
            List.of(run("keel", 1, 5), run("a<b", 1, 50), run("lossy", 1, 7, "Lost.")));

    var image =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(svg.getBytes(UTF_8)));

    assertThat(image.getElementsByTagName("polyline").getLength()).isEqualTo(2);
    assertThat(image.getDocumentElement().getTextContent())
        .contains("keel", "a<b")
        .doesNotContain("lossy");
  }
}
