package dev.keel.storage.format;

import dev.keel.common.Bytes;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** Bytes whose length was read from a file. */
public final class SizedBytes {
  private SizedBytes() {}

  /** Checks the length before it allocates, so that a wrong one cannot exhaust the heap. */
  public static Bytes get(ByteBuffer in, int length) {
    if (length < 0 || length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return length == 0 ? Bytes.EMPTY : Bytes.wrap(bytes);
  }
}
