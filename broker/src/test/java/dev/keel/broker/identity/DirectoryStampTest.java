package dev.keel.broker.identity;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.runtime.real.RealDisk;
import dev.keel.storage.journal.FlushWatermarkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On the real file system, since it is that which must tell a copy. */
class DirectoryStampTest {
  @TempDir Path root;
  private Path directory;
  private List<String> files;

  @BeforeEach
  void stamp() throws IOException {
    directory = root.resolve("data");
    try (RealDisk disk = RealDisk.open(directory)) {
      Files.writeString(directory.resolve(FlushWatermarkFile.FILE), "1");
      new DirectoryStamp(disk).renew();
      files = disk.list();
    }
  }

  @Test
  void aDirectoryThatIsWrittenAndRenamedIsNoCopy() throws IOException {
    Files.writeString(directory.resolve(FlushWatermarkFile.FILE), "2");

    assertThat(isCopy(Files.move(directory, root.resolve("renamed")))).isFalse();
  }

  @Test
  void aCopyWithTheSameTimesIsOne() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy"));
    for (String file : files) {
      Files.copy(directory.resolve(file), copy.resolve(file), COPY_ATTRIBUTES);
    }

    assertThat(isCopy(copy)).isTrue();
  }

  @Test
  void soIsOneInWhichOnlyTheChangedFilesWereReplaced() throws IOException {
    Path older = Files.writeString(root.resolve("older"), "0");
    Files.move(older, directory.resolve(FlushWatermarkFile.FILE), ATOMIC_MOVE);

    assertThat(isCopy(directory)).isTrue();
  }

  private static boolean isCopy(Path path) {
    try (RealDisk disk = RealDisk.open(path)) {
      return new DirectoryStamp(disk).isCopy();
    }
  }
}
