package dev.keel.protocol.segment;

import dev.keel.common.Bytes;
import java.nio.ByteBuffer;

/**
 * A hash of 32 bits for each of a batch's first records, without their timestamps. They show
 * whether a batch that is cut differently has the same records under the same numbers.
 */
public record RecordHashes(Bytes packed) {
  /** So many fill 128 KiB of a Raft entry. */
  public static final int MAX_RECORDS = 1 << 15;

  public static RecordHashes of(int[] hashes) {
    int count = Math.min(hashes.length, MAX_RECORDS);
    ByteBuffer packed = ByteBuffer.allocate(count * Integer.BYTES);
    packed.asIntBuffer().put(hashes, 0, count);
    return new RecordHashes(Bytes.wrap(packed.array()));
  }

  public int count() {
    return packed.length() / Integer.BYTES;
  }

  /** A copy, which keeps no larger buffer alive. */
  RecordHashes first(int most) {
    return new RecordHashes(Bytes.wrap(slice(0, Math.min(most, count())).toArray()));
  }

  /** Whether two records differ, if the first of {@code later} stands at {@code index} here. */
  boolean differFrom(RecordHashes later, long index) {
    int shared = Math.clamp(count() - index, 0, later.count());
    return shared > 0 && !slice((int) index, shared).equals(later.slice(0, shared));
  }

  private Bytes slice(int index, int records) {
    return packed.slice(index * Integer.BYTES, records * Integer.BYTES);
  }
}
