package dev.keel.lab.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A checked-in description of a format, which only {@code bin/pin-formats} rewrites. */
record PinnedFile(Path path, String mode) {
  static PinnedFile named(String name) {
    return new PinnedFile(Path.of("..", "formats", name), System.getProperty("keel.pin", ""));
  }

  String read() throws IOException {
    return Files.readString(path);
  }

  /** Fails unless {@code current} is what is pinned, or this run may accept the change. */
  void check(String current, Supplier<FormatChange> comparison) throws IOException {
    if (current.equals(read())) {
      return;
    }
    FormatChange change = comparison.get();
    boolean incompatible = change.compatibility() == Compatibility.INCOMPATIBLE;
    if (!mode.equals("incompatible") && (incompatible || !mode.equals("compatible"))) {
      throw new AssertionError(
          "formats/%s is out of date. %s%n%sTo accept the change, run bin/pin-formats%s and commit the file."
              .formatted(
                  path.getFileName(),
                  change.compatibility().explanation,
                  change.findings().stream()
                      .map(line -> "  " + line + "\n")
                      .collect(Collectors.joining()),
                  incompatible ? " --incompatible" : ""));
    }
    Files.writeString(path, current);
  }
}
