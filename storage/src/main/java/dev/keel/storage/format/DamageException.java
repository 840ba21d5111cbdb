package dev.keel.storage.format;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A file is corrupt or unreadable: it does not return what was flushed to it. The message is one
 * plain sentence.
 */
public final class DamageException extends UncheckedIOException {
  private final String file;
  private final boolean certain;

  public DamageException(String file, String problem) {
    this(file, problem, new IOException(problem), true);
  }

  DamageException(String file, String problem, IOException cause) {
    this(file, problem, cause, false);
  }

  private DamageException(String file, String problem, IOException cause, boolean certain) {
    super("The file " + file + " in the data directory " + problem + ".", cause);
    this.file = file;
    this.certain = certain;
  }

  /** Whether wrong bytes were read. A read that failed says nothing of what the file holds. */
  public boolean isCertain() {
    return certain;
  }

  public String file() {
    return file;
  }
}
