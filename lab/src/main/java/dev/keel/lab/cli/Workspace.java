package dev.keel.lab.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A directory for one command, which is deleted when the JVM exits, however that comes about. */
final class Workspace {
  private static final Path MEMORY = Path.of("/dev/shm");
  private static final long ENOUGH_MEMORY_BYTES = 8L << 30;
  private static final int TRIES = 20;

  private Workspace() {}

  static Path temporary() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Traces are kept in memory if there is room, so that they do not share the brokers' disk. */
  static Path forTraces() {
    return MEMORY.toFile().getUsableSpace() >= ENOUGH_MEMORY_BYTES && Files.isWritable(MEMORY)
        ? MEMORY
        : temporary();
  }

  static Path within(Path parent) throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parent), "keel-lab-").toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> delete(directory)));
    return directory;
  }

  /** Children are being stopped at the same time, and may yet write or delete files. */
  private static void delete(Path directory) {
    for (int i = 0; i < TRIES && Files.exists(directory); i++) {
      try (Stream<Path> all = Files.walk(directory)) {
        for (Path path : all.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(path);
        }
      } catch (IOException | UncheckedIOException e) {
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }
}
