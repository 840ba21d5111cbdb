package dev.keel.protocol.record;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.util.Optional;

/**
 * A batch's flags, which say how its packed records are encoded. The producer compresses a batch
 * once, and it is replicated, stored and delivered as it came.
 */
public final class BatchFlags {
  public static final int NONE = 0;

  /** The records are compressed with {@link Zstandard}. */
  public static final int ZSTD = 1;

  /**
   * A named producer's name and numbers follow the records. Only a writer sets it, and no delivery
   * has it, so the methods here do not know it.
   */
  public static final int NAMED = 2;

  /** A smaller batch gains too little by itself. It is compressed with others, in a sorted file. */
  static final int MIN_COMPRESSED_BYTES = 2 << 10;

  /** These two bound what a compressed batch may inflate to. Any other batch is sent plain. */
  static final int MAX_PLAIN_BYTES = 1 << 20;

  static final int MAX_RATIO = 32;

  private BatchFlags() {}

  /** The records of a {@link #ZSTD} batch, if that is worthwhile and within the bounds. */
  public static Optional<Bytes> compress(Bytes packed) {
    return packed.length() < MIN_COMPRESSED_BYTES || packed.length() > MAX_PLAIN_BYTES
        ? Optional.empty()
        : Zstandard.compress(packed).filter(small -> packed.length() <= maxPlainBytes(small));
  }

  /**
   * The packed records of a batch, decompressed if need be.
   *
   * @throws KeelException if a flag is unknown, or the bytes are malformed or inflate too far
   */
  public static Bytes packed(int flags, Bytes records) {
    return switch (flags) {
      case NONE -> records;
      case ZSTD ->
          Zstandard.decompress(records, maxPlainBytes(records))
              .orElseThrow(() -> malformed("The records are not compressed properly."));
      default -> throw malformed("The batch has a flag that this version of Keel does not know.");
    };
  }

  /** The length of {@link #packed}, for a batch that its writer has validated. */
  public static int packedBytes(int flags, Bytes records) {
    return flags == ZSTD ? Zstandard.plainLength(records) : records.length();
  }

  private static long maxPlainBytes(Bytes compressed) {
    return Math.min(MAX_PLAIN_BYTES, (long) MAX_RATIO * compressed.length());
  }

  private static KeelException malformed(String message) {
    return KeelException.refused(ErrorCode.BAD_REQUEST, message);
  }
}
