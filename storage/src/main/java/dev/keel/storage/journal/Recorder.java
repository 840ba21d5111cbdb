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

  private long from;
  private long keepableBytes;
  private long appendedBytes;
  private boolean deletes;

  public Recorder(Tape tape) {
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

  /** Says that a batch of this turn looks worth keeping where the journal puts it. */
  public void countKeepable(int batchBytes) {
    keepableBytes += batchBytes;
  }

  /** Counts a change that takes room in the journal, whether or not the tape needs it. */
  public void count(Change change) {
    switch (change) {
      case Change.Append append -> appendedBytes += append.sizeBytes();
      case Change.Advance advance -> deletes |= advance.stage() == Stage.DELETED;
      case Change.Damaged damaged -> {}
      case Change.DeleteBelow below -> deletes = true;
    }
  }

  /** Takes all the changes since the last cut, as an entry, unless there are none. */
  public List<Entry> cut() {
    Changes changes = new Changes(tape, from, tape.end(), appendedBytes, keepableBytes, deletes);
    boolean none = changes.sizeBytes() == 0 && appendedBytes == 0 && !deletes;
    from = tape.end();
    appendedBytes = 0;
    keepableBytes = 0;
    deletes = false;
    return none ? List.of() : List.of(changes);
  }
}
