package dev.keel.storage.journal;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.SizedBytes;
import dev.keel.storage.format.WriteBuffer;
import java.nio.ByteBuffer;

/** The binary encoding of a segment change, in the write buffer and in the journal alike. */
public final class ChangeFormat {
  private static final byte APPEND = 2;
  private static final byte ADVANCE = 3;
  private static final byte DELETE_BELOW = 4;
  private static final byte DAMAGED = 5;
  private static final byte DESCRIBE = 6;
  private static final byte UNDELETE = 7;
  private static final byte TRIM = 8;

  private ChangeFormat() {}

  /** Leaves out the records or the descriptor, which follow. */
  static void put(ByteBuffer out, SegmentChange change) {
    switch (change) {
      case SegmentChange.Append append -> append.batch().put(begin(out, APPEND, append.segment()));
      case SegmentChange.Advance advance ->
          begin(out, ADVANCE, advance.segment()).put((byte) advance.copyState().code());
      case SegmentChange.Describe describe ->
          begin(out, DESCRIBE, describe.segment()).putInt(describe.descriptor().length());
      case SegmentChange.Damaged damaged -> begin(out, DAMAGED, damaged.segment());
      case SegmentChange.DeleteBelow below -> begin(out, DELETE_BELOW, below.segment());
      case SegmentChange.Undelete undelete -> begin(out, UNDELETE, undelete.segment());
      case SegmentChange.Trim trim -> begin(out, TRIM, trim.segment()).putLong(trim.start());
    }
  }

  /** Leaves {@code in} at the change's records, if it has any. */
  public static SegmentChange get(ByteBuffer in) {
    byte tag = in.get();
    SegmentId segment = new SegmentId(new TopicId(in.getLong()), in.getLong());
    return switch (tag) {
      case APPEND -> new SegmentChange.Append(segment, BatchHeader.get(in));
      case ADVANCE -> new SegmentChange.Advance(segment, CopyState.ofCode(in.get()));
      case DESCRIBE -> new SegmentChange.Describe(segment, SizedBytes.get(in, in.getInt()));
      case DAMAGED -> new SegmentChange.Damaged(segment);
      case DELETE_BELOW -> new SegmentChange.DeleteBelow(segment);
      case UNDELETE -> new SegmentChange.Undelete(segment);
      case TRIM -> new SegmentChange.Trim(segment, in.getLong());
      default -> throw new IllegalStateException("No change has the tag " + tag);
    };
  }

  /** Enough of the write buffer, from a change's address, for {@link #get}. */
  public static ByteBuffer view(WriteBuffer buffer, long address, long end) {
    ByteBuffer in =
        buffer.view(address, (int) Math.min(SegmentChange.LONGEST_BYTES, end - address));
    return in.get(0) == DESCRIBE
        ? buffer.view(
            address,
            SegmentChange.PREFIX_BYTES + Integer.BYTES + in.getInt(SegmentChange.PREFIX_BYTES))
        : in;
  }

  private static ByteBuffer begin(ByteBuffer out, byte tag, SegmentId segment) {
    return out.put(tag).putLong(segment.topic().value()).putLong(segment.number());
  }
}
