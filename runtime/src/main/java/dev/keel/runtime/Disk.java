package dev.keel.runtime;

import dev.keel.common.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * One directory of files. Every call blocks, and throws {@link java.io.UncheckedIOException} if it
 * fails, which is a {@link DiskFullException} if the disk is full. A power cut may undo any write
 * that was not flushed, wholly or in part, and any creation, renaming or deletion since the last
 * {@link #flushDirectory}.
 */
public interface Disk {
  /** The names of the files, sorted. */
  List<String> list();

  default boolean exists(String name) {
    return list().contains(name);
  }

  /** Opens a file, making an empty one if there is none. */
  DiskFile open(String name);

  /**
   * Does as {@link #open}, for one loop at a time that moves bytes which nobody will read again
   * soon. They bypass the page cache (direct I/O), where the system allows that. A write may put
   * zeros over the few kilobytes that follow it, and lengthen the file by as much.
   */
  default DiskFile openUncached(String name) {
    return open(name);
  }

  /** Renames in one step, replacing any file named {@code to}. */
  void rename(String from, String to);

  /** Deletes a file, if it exists. Those who have it open can still read it. */
  void delete(String name);

  void flushDirectory();

  /** How much more the files may grow, just now. Others may be using the same device. */
  long freeBytes();

  /** The whole of a small file. */
  default Optional<Bytes> readAll(String name) {
    if (!exists(name)) {
      return Optional.empty();
    }
    try (DiskFile file = open(name)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, contents);
      return Optional.of(Bytes.wrap(contents.array()));
    }
  }

  /** Durably replaces a small file. A power cut leaves either the old contents or the new. */
  default void replace(String name, Bytes contents) {
    String draft = name + ".new";
    try (DiskFile file = open(draft)) {
      file.truncate(0);
      file.write(0, contents.buffer());
      file.flush();
    }
    rename(draft, name);
    flushDirectory();
  }
}
