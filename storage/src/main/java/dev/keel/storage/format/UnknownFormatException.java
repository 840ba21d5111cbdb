package dev.keel.storage.format;

import dev.keel.protocol.cluster.VersionRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;

/**
 * A file is intact, but has a format version that this build cannot read. That is not damage, so
 * the file is left alone.
 */
public final class UnknownFormatException extends UncheckedIOException {
  public UnknownFormatException(String file, int found, int expected) {
    this(file, found, new VersionRange(expected, expected));
  }

  public UnknownFormatException(String file, int found, VersionRange supported) {
    this("The file " + file + " in the data directory", "format version", found, supported);
  }

  public UnknownFormatException(String subject, String kind, int found, VersionRange supported) {
    super(
        "%s has %s %d, which this version of Keel cannot read (it reads %s): run the version that wrote it, or start with an empty directory."
            .formatted(subject, kind, found, supported),
        new IOException("unknown format"));
  }

  private UnknownFormatException(String file, RuntimeException cause) {
    super(
        "The file %s has correct checksums, but contents that this version of Keel cannot decode: run the version that wrote it, or start with an empty directory."
            .formatted(file),
        new IOException(cause));
  }

  /**
   * Decodes bytes whose checksum was correct. A failure is then not the disk's, and may be the same
   * on every broker, so it must not count as damage, for which a broker gives up its files.
   */
  public static <T> T whileDecoding(String file, Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (UncheckedIOException explained) {
      throw explained;
    } catch (RuntimeException undecodable) {
      throw new UnknownFormatException(file, undecodable);
    }
  }
}
