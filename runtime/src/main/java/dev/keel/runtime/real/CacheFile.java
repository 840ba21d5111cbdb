package dev.keel.runtime.real;

import dev.keel.common.Bytes;
import dev.keel.runtime.MachineFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file in the user's cache directory. One thread at a time may use it. */
final class CacheFile implements MachineFile {
  private static final Logger LOG = LoggerFactory.getLogger(CacheFile.class);

  private final Path directory;
  private final Path path;
  private boolean hasFailed;

  CacheFile(Path directory, String name) {
    this.directory = directory;
    this.path = directory.resolve(name);
  }

  static Path defaultDirectory() {
    String chosen = System.getenv("XDG_CACHE_HOME");
    return chosen == null || chosen.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".cache", "keel")
        : Path.of(chosen, "keel");
  }

  @Override
  public Optional<Bytes> read() {
    try {
      return Optional.of(Bytes.wrap(Files.readAllBytes(path)));
    } catch (IOException missing) {
      return Optional.empty();
    }
  }

  /** It is overwritten in place, so a process that is killed meanwhile does not leave it empty. */
  @Override
  public void write(Bytes contents) {
    try {
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.write(contents.toArray());
        file.setLength(contents.length());
      }
    } catch (IOException e) {
      if (!hasFailed) {
        hasFailed = true;
        LOG.warn(
            "Cannot write {} ({}), so only peers can tell if the data volume is restored from a snapshot. Set XDG_CACHE_HOME to a directory on another volume.",
            path,
            e.toString());
      }
    }
  }

  @Override
  public String path() {
    return path.toString();
  }
}
