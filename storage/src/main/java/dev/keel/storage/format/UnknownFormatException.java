package dev.keel.storage.format;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A file is intact, but has a format version that this build cannot read. That is not damage, so
 * the file is left alone.
 */
public final class UnknownFormatException extends UncheckedIOException {
  public UnknownFormatException(String file) {
    super(
        "The file "
            + file
            + " in the data directory has a format that this version of Keel cannot read.",
        new IOException("unknown format"));
  }
}
