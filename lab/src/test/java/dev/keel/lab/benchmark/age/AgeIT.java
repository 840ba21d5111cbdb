package dev.keel.lab.benchmark.age;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgeIT {
  @Test
  void aDiskOfTwoDaysIsReadAndHalfDeleted(@TempDir Path directory)
      throws IOException, InterruptedException {
    AgeFigures figures = AgeRun.run(2, directory);

    assertThat(figures.wrongReads()).isZero();
    assertThat(figures.sortedFiles()).isGreaterThan(1_000);
    assertThat(figures.openFiles()).isLessThan(200);
    assertThat(AgePlot.draw(List.of(figures))).contains("Live heap");
  }
}
