package dev.keel.storage.format;

/** One reading through some files in search of damage, which can be spread over a long time. */
public interface ScrubPass {
  /** Checks about so many more bytes, and says whether any are left. */
  boolean step(int bytes);
}
