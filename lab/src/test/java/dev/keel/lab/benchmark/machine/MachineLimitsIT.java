package dev.keel.lab.benchmark.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineLimitsIT {
  @Test
  void everyLimitIsMeasuredAndNothingIsLeft(@TempDir Path directory) throws IOException {
    MachineLimits limits = MachineLimits.measure(directory);

    assertThat(limits.memoryBytes()).isPositive();
    assertThat(limits.flushedBytesPerS()).isPositive().isFinite();
    assertThat(limits.flushP50Ms()).isPositive().isLessThanOrEqualTo(limits.flushP99Ms());
    assertThat(limits.roundTripP50Ms()).isPositive().isLessThanOrEqualTo(limits.roundTripP99Ms());
    assertThat(List.of(limits.cpuModel(), limits.fileSystem())).noneMatch(String::isBlank);
    assertThat(directory).isEmptyDirectory();

    String json = new JsonMapper().writeValueAsString(limits);
    assertThat(json).contains("\"flush_p50_ms\":", "\"flushed_bytes_per_s\":");
    assertThat(new JsonMapper().readValue(json, MachineLimits.class)).isEqualTo(limits);
  }
}
