package dev.keel.storage.journal;

import dev.keel.runtime.DiskFile;
import java.nio.ByteBuffer;

/** Reads a file of any size a stretch at a time. What it has given is never overwritten. */
final class FileWindow {
  static final int BYTES = 4 << 20;

  private final DiskFile file;
  private final long fileBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long start;

  FileWindow(DiskFile file) {
    this.file = file;
    this.fileBytes = file.size();
  }

  long fileBytes() {
    return fileBytes;
  }

  /** The bytes from {@code offset} on: at least {@code leastBytes}, unless the file ends first. */
  ByteBuffer from(long offset, int leastBytes) {
    if (offset < start || Math.min(offset + leastBytes, fileBytes) > start + window.limit()) {
      window = ByteBuffer.allocate(Math.clamp(fileBytes - offset, 0, Math.max(BYTES, leastBytes)));
      file.read(offset, window);
      window.flip();
      start = offset;
    }
    int skipped = (int) (offset - start);
    return window.slice(skipped, window.limit() - skipped);
  }
}
