package dev.keel.storage.journal;

import dev.keel.protocol.Bytes;
import dev.keel.storage.format.Tape;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Puts changes on the tape. This is the only time that they are encoded: the journal, the sorter
 * and reads of the newest batches all take their bytes from there.
 */
public final class Recorder {
  private final Tape tape;
  private final ByteBuffer scratch = ByteBuffer.allocate(Change.LONGEST_BYTES);
  private final int largeBatchBytes;
  private long from;
  private long largeBytes;
  private long appendedBytes;
  private boolean deletes;

  public Recorder(Tape tape, int largeBatchBytes) {
    this.largeBatchBytes = largeBatchBytes;
    this.tape = tape;
  }

  /** Returns the address of the change. */
  public long record(Change change, Bytes records) {
    long address = tape.end();
    ChangeFormat.put(scratch.clear(), change);
    tape.put(scratch.array(), 0, scratch.position());
    tape.put(records.array(), records.offset(), records.length());
    count(change);
    return address;
  }

  /** Counts a change that takes room in the journal, whether or not the tape needs it. */
  public void count(Change change) {
    switch (change) {
      case Change.Append append -> {
        int bytes = append.batch().batchBytes();
        appendedBytes += append.sizeBytes();
        largeBytes += bytes >= largeBatchBytes ? bytes : 0;
      }
      case Change.Advance advance -> deletes |= advance.stage() == Stage.DELETED;
      case Change.Damaged damaged -> {}
      case Change.DeleteBelow below -> deletes = true;
    }
  }

  /** Takes all the changes since the last cut, as an entry, unless there are none. */
  public List<Entry> cut() {
    Changes changes = new Changes(tape, from, tape.end(), appendedBytes, largeBytes, deletes);
    boolean none = changes.sizeBytes() == 0 && appendedBytes == 0 && !deletes;
    from = tape.end();
    appendedBytes = 0;
    largeBytes = 0;
    deletes = false;
    return none ? List.of() : List.of(changes);
  }
}
