package dev.keel.lab.benchmark.fleet;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Deletes, copies and measures whole directories. */
public final class Folders {
  private Folders() {}

  public static void delete(Path directory) {
    try {
      for (Path path : walk(directory).reversed()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void copy(Path from, Path to) {
    try {
      for (Path path : walk(from)) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Files may come and go meanwhile. */
  public static long bytesIn(File file) {
    File[] within = file.listFiles();
    return within == null ? file.length() : Stream.of(within).mapToLong(Folders::bytesIn).sum();
  }

  /** A directory and all that is in it, parents first. */
  private static List<Path> walk(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> all = Files.walk(directory)) {
      return all.sorted().toList();
    }
  }
}
