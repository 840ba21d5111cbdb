package dev.keel.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The disk had no free space for a write, or for a new file name (ENOSPC). Part of the write may
 * have been made, and nothing else is harmed, so it can be tried again. A flush never fails this
 * way: what a failed flush leaves on the disk is unknown.
 */
public final class DiskFullException extends UncheckedIOException {
  public DiskFullException(String message, IOException cause) {
    super(message, cause);
  }

  public DiskFullException(String message) {
    this(message, new IOException("No space left on device"));
  }
}
