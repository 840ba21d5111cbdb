package dev.keel.lab.benchmark.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/** Where the real brokers that the lab starts keep their continuity proofs. */
public final class RunDirectories {
  public static final Path PARENT = Path.of("/dev/shm");

  /** What a start logs if its proof is missing or void. */
  private static final String NO_PROOF = "replicas count again once their peers have admitted";

  private RunDirectories() {}

  /** The run directory that goes with a directory on disk, and with no other. */
  public static Path of(Path onDisk) {
    return PARENT.resolve(
        "keel-lab-" + UUID.nameUUIDFromBytes(onDisk.toAbsolutePath().toString().getBytes(UTF_8)));
  }

  public static long startsWithoutProof(Stream<String> logLines) {
    return logLines.filter(line -> line.contains(NO_PROOF)).count();
  }

  public static long startsWithoutProof(Path log) {
    // A kill may have cut a character in two, which only a single-byte charset can read.
    try (Stream<String> lines = Files.lines(log, ISO_8859_1)) {
      return startsWithoutProof(lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
