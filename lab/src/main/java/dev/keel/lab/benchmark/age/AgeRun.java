package dev.keel.lab.benchmark.age;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;

/** Fills a directory, and measures it in a new JVM, so that the start is as cold as a broker's. */
public final class AgeRun {
  private AgeRun() {}

  public static AgeFigures run(int days, Path directory) throws IOException, InterruptedException {
    var plan = new AgePlan(days);
    System.err.printf("Writing %d days: %d sorted files.%n", days, plan.files());
    DiskFiller.fill(plan, directory);
    System.err.println("Measuring.");
    Process probe =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx4g",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=20",
                "-XX:ParallelGCThreads=4",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                AgeProbe.class.getName(),
                directory.toString(),
                Integer.toString(days))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      byte[] output = probe.getInputStream().readAllBytes();
      if (probe.waitFor() != 0) {
        throw new IllegalStateException("The measurement failed.");
      }
      return new ObjectMapper().readValue(output, AgeFigures.class);
    } finally {
      probe.destroyForcibly();
    }
  }
}
