package dev.keel.lab.benchmark.analysis;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Some rows of one stream, as they lie in a trace: a header, then numbers of one to ten bytes each.
 * Short numbers halve what a trace takes of the disk, which it may share with the brokers.
 */
final class TraceBlock {
  /** The stream, the number of rows, and the number of bytes that follow. */
  static final int HEADER_BYTES = 12;

  static final int MOST_BYTES = 8192;

  /** In the place of a stream, it marks the end of a trace. The workload's fingerprint follows. */
  static final int END = -1;

  private static final int LONGEST_NUMBER_BYTES = 10;

  private final byte[] bytes = new byte[MOST_BYTES];
  private final int stream;
  private int rows;
  private int size = HEADER_BYTES;

  TraceBlock(int stream) {
    this.stream = stream;
  }

  boolean hasRoomFor(long[] row) {
    return size + row.length * LONGEST_NUMBER_BYTES <= MOST_BYTES;
  }

  void add(long[] row) {
    rows++;
    for (long number : row) {
      long zigzag = (number << 1) ^ (number >> 63);
      for (; (zigzag & ~0x7fL) != 0; zigzag >>>= 7) {
        bytes[size++] = (byte) (zigzag | 0x80);
      }
      bytes[size++] = (byte) zigzag;
    }
  }

  void writeTo(OutputStream out) throws IOException {
    ByteBuffer.wrap(bytes).putInt(stream).putInt(rows).putInt(size - HEADER_BYTES);
    out.write(bytes, 0, size);
  }

  /** Reads the numbers of a block's rows, in the order in which they were added. */
  record Numbers(ByteBuffer bytes) {
    long next() {
      long zigzag = 0;
      byte last = -1;
      for (int shift = 0; last < 0; shift += 7) {
        last = bytes.get();
        zigzag |= (last & 0x7fL) << shift;
      }
      return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    int nextInt() {
      return Math.toIntExact(next());
    }
  }
}
