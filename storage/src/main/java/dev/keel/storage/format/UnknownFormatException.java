package dev.keel.storage.format;

import dev.keel.protocol.cluster.VersionRange;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A file is intact, but has a format version that this build cannot read. That is not damage, so
 * the file is left alone.
 */
public final class UnknownFormatException extends UncheckedIOException {
  public UnknownFormatException(String file, int found, int expected) {
    this(
        "The file " + file + " in the data directory",
        "format version",
        found,
        new VersionRange(expected, expected));
  }

  public UnknownFormatException(String subject, String kind, int found, VersionRange supported) {
    super(
        "%s has %s %d, which this version of Keel cannot read (it reads %s): run the version that wrote it, or start with an empty directory."
            .formatted(subject, kind, found, supported),
        new IOException("unknown format"));
  }
}
