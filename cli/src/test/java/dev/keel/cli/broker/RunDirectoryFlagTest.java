package dev.keel.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class RunDirectoryFlagTest {
  private final RunDirectoryFlag flag = new RunDirectoryFlag();

  @Test
  void theDefaultIsInMemory() throws IOException {
    assertThat(Files.getFileStore(flag.prepare().orElseThrow()).type()).isEqualTo("tmpfs");
  }

  @Test
  void aDirectoryOnAnyOtherFileSystemIsRefused() {
    flag.chosen = Path.of("/proc/keel");

    assertThatThrownBy(flag::prepare).hasMessageContaining("/proc/keel is not in memory");
  }
}
