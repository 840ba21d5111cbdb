package dev.keel.lab.benchmark.machine;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * What a machine is, and the times that no system on it can beat.
 *
 * @param flushP50Ms of one small append and its flush
 * @param flushedBytesPerS by one writer of large appends, each of them flushed
 * @param roundTripP50Ms of one byte over TCP on loopback
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record MachineLimits(
    int cores,
    long memoryBytes,
    String cpuModel,
    String os,
    String jvm,
    String fileSystem,
    double flushP50Ms,
    double flushP99Ms,
    double flushedBytesPerS,
    double roundTripP50Ms,
    double roundTripP99Ms) {
  private static final Duration EACH_TRIAL = Duration.ofSeconds(1);
  private static final int SMALL_BYTES = 4 << 10;
  private static final int LARGE_BYTES = 8 << 20;

  /** Takes about three seconds, on the disk that holds {@code directory}, and leaves nothing. */
  public static MachineLimits measure(Path directory) {
    try {
      Files.createDirectories(directory);
      Histogram flushes = Trials.flushedAppends(directory, SMALL_BYTES, EACH_TRIAL);
      Histogram bulk = Trials.flushedAppends(directory, LARGE_BYTES, EACH_TRIAL);
      Histogram roundTrips = Trials.roundTrips(EACH_TRIAL);
      return new MachineLimits(
          Runtime.getRuntime().availableProcessors(),
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
          readCpuModel(),
          System.getProperty("os.name") + " " + System.getProperty("os.version"),
          System.getProperty("java.vm.name") + " " + Runtime.version(),
          Files.getFileStore(directory).type(),
          flushes.getValueAtPercentile(50) / 1e6,
          flushes.getValueAtPercentile(99) / 1e6,
          Math.rint(LARGE_BYTES / (bulk.getMean() / 1e9)),
          roundTrips.getValueAtPercentile(50) / 1e6,
          roundTrips.getValueAtPercentile(99) / 1e6);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Where the system names no model, the architecture stands for it. */
  private static String readCpuModel() throws IOException {
    Path cpuInfo = Path.of("/proc/cpuinfo");
    List<String> lines = Files.exists(cpuInfo) ? Files.readAllLines(cpuInfo) : List.of();
    return lines.stream()
        .filter(line -> line.startsWith("model name"))
        .map(line -> line.substring(line.indexOf(':') + 1).strip())
        .findFirst()
        .orElse(System.getProperty("os.arch"));
  }
}
