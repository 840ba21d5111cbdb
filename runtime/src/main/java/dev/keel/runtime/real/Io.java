package dev.keel.runtime.real;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Runs a file operation, and says what failed and where if it does. */
final class Io {
  interface Query<T> {
    T get() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }

  private Io() {}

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

  private static UncheckedIOException failure(String verb, Path path, IOException cause) {
    return new UncheckedIOException("Cannot " + verb + " " + path + ": " + cause, cause);
  }
}
