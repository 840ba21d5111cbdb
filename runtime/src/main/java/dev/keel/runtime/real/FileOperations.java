package dev.keel.runtime.real;

import dev.keel.runtime.DiskFullException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Runs a file operation, and says what failed and where if it does. */
final class FileOperations {
  interface Query<T> {
    T get() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }

  private static final Pattern DISK_FULL = Pattern.compile("No space left|quota exceeded");

  private FileOperations() {}

  static <T> T get(String verb, Path path, Query<T> query) {
    try {
      return query.get();
    } catch (IOException e) {
      throw failure(verb, path, e);
    }
  }

  static void run(String verb, Path path, Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw failure(verb, path, e);
    }
  }

  /**
   * The same for an operation that may need free space, and that harms nothing if it finds none.
   */
  static <T> T grow(String verb, Path path, Query<T> query) {
    try {
      return query.get();
    } catch (IOException e) {
      throw isDiskFull(e, path)
          ? new DiskFullException(describe(verb, path, e), e)
          : failure(verb, path, e);
    }
  }

  /** Java gives only the C library's words for an error, and they may be in another language. */
  private static boolean isDiskFull(IOException cause, Path path) {
    File directory = path.toAbsolutePath().resolveSibling(".").toFile();
    return DISK_FULL.matcher(cause.toString()).find()
        || (directory.getTotalSpace() > 0 && directory.getUsableSpace() == 0);
  }

  private static String describe(String verb, Path path, IOException cause) {
    return "Cannot " + verb + " " + path + ": " + cause;
  }

  private static UncheckedIOException failure(String verb, Path path, IOException cause) {
    return new UncheckedIOException(describe(verb, path, cause), cause);
  }
}
