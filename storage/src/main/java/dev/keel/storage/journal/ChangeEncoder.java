package dev.keel.storage.journal;

import dev.keel.common.Bytes;
import dev.keel.storage.format.WriteBuffer;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Encodes segment changes into the write buffer. They are encoded only once: the journal, the
 * sorter and reads of the newest batches all use these bytes.
 */
public final class ChangeEncoder {
  private final WriteBuffer writeBuffer;
  private final ByteBuffer scratch = ByteBuffer.allocate(SegmentChange.LONGEST_BYTES);

  private long from;
  private long keepableBytes;
  private long appendedBytes;
  private boolean deletes;

  public ChangeEncoder(WriteBuffer writeBuffer) {
    this.writeBuffer = writeBuffer;
  }

  /** Returns the address of the change. */
  public long encode(SegmentChange change, Bytes records) {
    long address = writeBuffer.end();
    ChangeFormat.put(scratch.clear(), change);
    writeBuffer.put(scratch.array(), 0, scratch.position());
    Bytes rest =
        change instanceof SegmentChange.Describe describe ? describe.descriptor() : records;
    writeBuffer.put(rest.array(), rest.offset(), rest.length());
    count(change);
    return address;
  }

  /** Counts a batch of this turn as a reason to retain its journal file. */
  public void countKeepable(int batchBytes) {
    keepableBytes += batchBytes;
  }

  /** Counts a change that takes space in the journal, whether or not the write buffer needs it. */
  public void count(SegmentChange change) {
    switch (change) {
      case SegmentChange.Append append -> appendedBytes += append.sizeBytes();
      case SegmentChange.Advance advance -> deletes |= advance.copyState() == CopyState.DELETED;
      case SegmentChange.Describe describe -> {}
      case SegmentChange.Damaged damaged -> {}
      case SegmentChange.DeleteBelow below -> deletes = true;
      case SegmentChange.Undelete undelete -> {}
      case SegmentChange.Trim trim -> deletes = true;
    }
  }

  /** Takes all the changes since the last call, as one entry, unless there are none. */
  public List<JournalEntry> takeEntries() {
    ChangeBatch changes =
        new ChangeBatch(
            writeBuffer, from, writeBuffer.end(), appendedBytes, keepableBytes, deletes);
    boolean none = changes.sizeBytes() == 0 && appendedBytes == 0 && !deletes;
    from = writeBuffer.end();
    appendedBytes = 0;
    keepableBytes = 0;
    deletes = false;
    return none ? List.of() : List.of(changes);
  }
}
