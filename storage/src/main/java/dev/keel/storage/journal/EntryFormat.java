package dev.keel.storage.journal;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Chunks;
import dev.keel.storage.format.SegmentFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** How entries are laid out in a unit: a tag, and then the fields. */
final class EntryFormat {
  private static final int LEDGER_WRITE = 1;
  private static final int APPEND = 2;
  private static final int ADVANCE = 3;
  private static final int DELETE_BELOW = 4;
  private static final int DAMAGED = 5;

  private EntryFormat() {}

  static int sizeOf(Entry entry) {
    return Byte.BYTES
        + switch (entry) {
          case LedgerWrite write -> sizeOf(write);
          case Change.Append append ->
              SegmentFormat.ID_BYTES + SegmentFormat.sizeOf(append.batch());
          case Change.Advance advance -> SegmentFormat.ID_BYTES + Byte.BYTES;
          case Change.Damaged damaged -> SegmentFormat.ID_BYTES;
          case Change.DeleteBelow below -> SegmentFormat.ID_BYTES;
        };
  }

  private static int sizeOf(LedgerWrite write) {
    int size = Integer.BYTES + Byte.BYTES + Integer.BYTES;
    for (Bytes record : write.records()) {
      size += Integer.BYTES + record.length();
    }
    return size;
  }

  static void put(ChunkWriter out, Entry entry) {
    switch (entry) {
      case LedgerWrite(var ledger, var replaces, var records) -> {
        out.putByte(LEDGER_WRITE);
        out.putInt(ledger.value());
        out.putByte(replaces ? 1 : 0);
        out.putInt(records.size());
        records.forEach(out::putBytes);
      }
      case Change.Append(var segment, var batch) -> {
        out.putByte(APPEND);
        SegmentFormat.putId(out, segment);
        SegmentFormat.putBatch(out, batch);
      }
      case Change.Advance(var segment, var stage) -> {
        out.putByte(ADVANCE);
        SegmentFormat.putId(out, segment);
        out.putByte(stage.code());
      }
      case Change.Damaged(var segment) -> {
        out.putByte(DAMAGED);
        SegmentFormat.putId(out, segment);
      }
      case Change.DeleteBelow(var lowestKept) -> {
        out.putByte(DELETE_BELOW);
        SegmentFormat.putId(out, lowestKept);
      }
    }
  }

  static Entry get(ByteBuffer in) {
    int tag = in.get();
    return switch (tag) {
      case LEDGER_WRITE -> new LedgerWrite(new VnodeId(in.getInt()), in.get() == 1, getRecords(in));
      case APPEND -> new Change.Append(SegmentFormat.getId(in), SegmentFormat.getBatch(in));
      case ADVANCE -> new Change.Advance(SegmentFormat.getId(in), Stage.ofCode(in.get()));
      case DAMAGED -> new Change.Damaged(SegmentFormat.getId(in));
      case DELETE_BELOW -> new Change.DeleteBelow(SegmentFormat.getId(in));
      default -> throw new IllegalStateException("No journal entry has the tag " + tag);
    };
  }

  private static List<Bytes> getRecords(ByteBuffer in) {
    List<Bytes> records = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      records.add(Chunks.getBytes(in));
    }
    return records;
  }
}
