package dev.keel.storage.format;

/** One incremental pass over a set of files that verifies their checksums. */
public interface ScrubPass {
  /** Checks about so many more bytes, and says whether any are left. */
  boolean step(int bytes);
}
