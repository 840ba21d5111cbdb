package dev.keel.runtime;

import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Several loops may use it at once. */
public interface DiskFile extends AutoCloseable {
  long size();

  /** Fills {@code into} from {@code offset}, stopping short only at the end of the file. */
  void read(long offset, ByteBuffer into);

  /** Writes all that remains of {@code from}. */
  void write(long offset, ByteBuffer from);

  /** Writes bytes that nobody will read, so that they take up their full size on the device. */
  default void occupy(long offset, int bytes) {
    write(offset, ByteBuffer.allocate(bytes));
  }

  void truncate(long size);

  /**
   * An fsync: returns once everything written so far, and the file's size, would survive a power
   * cut.
   */
  void flush();

  @Override
  void close();
}
