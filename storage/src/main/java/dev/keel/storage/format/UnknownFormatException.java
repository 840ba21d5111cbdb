package dev.keel.storage.format;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A file is whole, but of another version's making. That is no damage, and no reason to drop it.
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
