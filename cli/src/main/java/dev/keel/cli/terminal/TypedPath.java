package dev.keel.cli.terminal;

import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a path that no shell has expanded, as in a file, a variable or {@code --data=~/keel}. */
public final class TypedPath {
  private TypedPath() {}

  /** Expands {@code ~}. Throws an {@link IllegalArgumentException} for what it cannot expand. */
  public static Path parse(String text) {
    if (text.isBlank()) {
      throw new IllegalArgumentException("The path is empty: write . for the working directory.");
    }
    if (text.equals("~") || text.startsWith("~/")) {
      String expanded = home() + text.substring(1);
      requireOneReading(text, expanded);
      return Path.of(expanded);
    }
    Path path = Path.of(text);
    if (text.matches("[~#\"'].*|(.*/)?(\\$\\w|%\\w+%).*|.*\\$[{(].*") && !Files.exists(path)) {
      throw new IllegalArgumentException(
          "'%s' is a path that only a shell could read: write it out in full.".formatted(text));
    }
    return path;
  }

  /** If a directory has the very name that was written, a broker's data may be in it. */
  public static void requireOneReading(String written, String meant) {
    if (!written.equals(meant) && Files.exists(Path.of(written))) {
      throw new IllegalArgumentException(
          "The path means %s, but '%s' exists too: move that there, or remove it."
              .formatted(meant, Path.of(written).toAbsolutePath()));
    }
  }

  private static String home() {
    String home = System.getenv("HOME");
    return home == null || home.isEmpty() ? System.getProperty("user.home") : home;
  }
}
