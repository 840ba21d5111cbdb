package dev.keel.protocol.record;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.keel.common.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Compression with zstd, for batches and for the blocks of sorted files. The compressed form is the
 * plain length in four bytes, and then a zstd frame. Any thread may use it.
 */
public final class Zstandard {
  private static final int LEVEL = 1;

  /** Compression must save this fraction of the bytes, or it is not worth every reader's time. */
  private static final int GAIN_DIVISOR = 8;

  /** Less than this gains little, and a call costs about ten microseconds whatever its size. */
  private static final int MIN_BYTES = 512;

  private static final int SAMPLES = 256;

  /** Random bytes show about 162 values in that many samples, and text under 100. */
  private static final int MAX_SAMPLED_VALUES = 136;

  private Zstandard() {}

  /**
   * Loads the native library now, which is otherwise done at the first use.
   *
   * @throws UncheckedIOException with a plain sentence, if it cannot be unpacked or run
   */
  public static void load() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new UncheckedIOException(
          "The zstd library cannot be unpacked and run in %s, which may be full, read-only or mounted noexec: name another directory, as in KEEL_JAVA_OPTS=-Djava.io.tmpdir=DIR."
              .formatted(System.getProperty("java.io.tmpdir")),
          new IOException(e));
    }
  }

  /** Empty if it would gain too little. A sample shows that of most such input, at a fixed cost. */
  public static Optional<Bytes> compress(Bytes plain) {
    if (plain.length() < MIN_BYTES || looksRandom(plain)) {
      return Optional.empty();
    }
    byte[] out = new byte[Integer.BYTES + (int) Zstd.compressBound(plain.length())];
    ByteBuffer.wrap(out).putInt(plain.length());
    long length =
        Integer.BYTES
            + Zstd.compressByteArray(
                out,
                Integer.BYTES,
                out.length - Integer.BYTES,
                plain.array(),
                plain.offset(),
                plain.length(),
                LEVEL);
    return length <= plain.length() - plain.length() / GAIN_DIVISOR
        ? Optional.of(Bytes.wrap(out, 0, (int) length))
        : Optional.empty();
  }

  /** The length that the input claims to inflate to, or -1 if it is too short to claim any. */
  public static int plainLength(Bytes compressed) {
    return compressed.length() < Integer.BYTES
        ? -1
        : ByteBuffer.wrap(compressed.array()).getInt(compressed.offset());
  }

  /**
   * Empty if the input is malformed, or claims more than {@code maxBytes}. It never allocates or
   * writes more than the claim, whatever the frame holds.
   */
  public static Optional<Bytes> decompress(Bytes compressed, long maxBytes) {
    int length = plainLength(compressed);
    if (length < 0 || length > maxBytes || length != frameContentSize(compressed)) {
      return Optional.empty();
    }
    byte[] plain = new byte[length];
    try {
      long written =
          Zstd.decompressByteArray(
              plain,
              0,
              length,
              compressed.array(),
              compressed.offset() + Integer.BYTES,
              compressed.length() - Integer.BYTES);
      return written == length ? Optional.of(Bytes.wrap(plain)) : Optional.empty();
    } catch (ZstdException malformed) {
      return Optional.empty();
    }
  }

  /** What the zstd frame's own header claims, or a negative number. */
  private static long frameContentSize(Bytes compressed) {
    int frameBytes = compressed.length() - Integer.BYTES;
    return frameBytes == 0
        ? -1
        : Zstd.getFrameContentSize(
            compressed.array(), compressed.offset() + Integer.BYTES, frameBytes);
  }

  private static boolean looksRandom(Bytes bytes) {
    long[] seen = new long[(1 << Byte.SIZE) / Long.SIZE];
    int stride = bytes.length() / SAMPLES;
    for (int sample = 0; sample < SAMPLES; sample++) {
      int value = Byte.toUnsignedInt(bytes.array()[bytes.offset() + sample * stride]);
      seen[value / Long.SIZE] |= 1L << value;
    }
    int values = 0;
    for (long bits : seen) {
      values += Long.bitCount(bits);
    }
    return values > MAX_SAMPLED_VALUES;
  }
}
