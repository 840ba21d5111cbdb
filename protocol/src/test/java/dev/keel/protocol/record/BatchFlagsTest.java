package dev.keel.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.common.KeelException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchFlagsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aLargeBatchOfTextComesBackFromASliceOfAFrame() {
    Bytes plain = digits(10_000);
    Bytes compressed = BatchFlags.compress(plain).orElseThrow();
    byte[] frame = new byte[compressed.length() + 7];
    System.arraycopy(compressed.toArray(), 0, frame, 3, compressed.length());
    Bytes received = Bytes.wrap(frame, 3, compressed.length());

    assertThat(compressed.length()).isLessThan(5_000);
    assertThat(BatchFlags.packedBytes(BatchFlags.ZSTD, received)).isEqualTo(plain.length());
    assertThat(BatchFlags.packed(BatchFlags.ZSTD, received)).isEqualTo(plain);
  }

  @Test
  void whatIsSmallOrRandomOrWouldBeRefusedIsSentPlain() {
    byte[] noise = new byte[100_000];
    random.nextBytes(noise);

    assertThat(BatchFlags.compress(digits(BatchFlags.MIN_COMPRESSED_BYTES - 1))).isEmpty();
    assertThat(BatchFlags.compress(Bytes.wrap(noise))).isEmpty();
    assertThat(BatchFlags.compress(digits(BatchFlags.MAX_PLAIN_BYTES + 1))).isEmpty();
    assertThat(BatchFlags.compress(Bytes.wrap(new byte[100_000]))).isEmpty();
  }

  @Test
  void aSmallInputDoesNotInflateFarWhateverItClaims() {
    byte[] bomb = Zstandard.compress(Bytes.wrap(new byte[1 << 20])).orElseThrow().toArray();

    for (int claim : new int[] {1 << 20, Integer.MAX_VALUE, -1, 0, bomb.length}) {
      ByteBuffer.wrap(bomb).putInt(claim);
      assertRefused(BatchFlags.ZSTD, Bytes.wrap(bomb));
    }
    assertRefused(BatchFlags.ZSTD, Zstandard.compress(digits(2 << 20)).orElseThrow());
  }

  @Test
  void aTruncatedBatchOrAnUnknownFlagIsRefused() {
    Bytes compressed = BatchFlags.compress(digits(3_000)).orElseThrow();

    for (int length = 0; length < compressed.length(); length++) {
      assertRefused(BatchFlags.ZSTD, compressed.slice(0, length));
    }
    assertRefused(2, compressed);
  }

  private static void assertRefused(int flags, Bytes records) {
    assertThatThrownBy(() -> BatchFlags.packed(flags, records)).isInstanceOf(KeelException.class);
  }

  private Bytes digits(int length) {
    byte[] digits = new byte[length];
    for (int i = 0; i < length; i++) {
      digits[i] = (byte) ('0' + random.nextInt(10));
    }
    return Bytes.wrap(digits);
  }
}
