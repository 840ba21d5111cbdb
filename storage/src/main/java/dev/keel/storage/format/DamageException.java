package dev.keel.storage.format;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A file does not hold what was flushed to it. The message is one plain sentence. */
public final class DamageException extends UncheckedIOException {
  private final String file;

  public DamageException(String file, String problem) {
    this(file, problem, new IOException(problem));
  }

  DamageException(String file, String problem, IOException cause) {
    super("The file " + file + " in the data directory " + problem + ".", cause);
    this.file = file;
  }

  public String file() {
    return file;
  }
}
