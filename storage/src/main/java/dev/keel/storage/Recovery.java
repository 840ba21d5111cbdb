package dev.keel.storage;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.format.Chunks;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.ChangeFormat;
import dev.keel.storage.journal.Entry;
import dev.keel.storage.journal.LedgerWrite;
import dev.keel.storage.journal.Recorder;
import dev.keel.storage.journal.Replay;
import dev.keel.storage.journal.Unit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Rebuilds what was in memory from the journal's units, copying all that it keeps. */
final class Recovery {
  private final long sortedUnits;
  private final Holdings holdings;
  private final Recorder recorder;
  private final Backlog backlog;
  private final Map<VnodeId, List<Bytes>> ledgers =
      new TreeMap<>(Comparator.comparingInt(VnodeId::value));

  Recovery(long sortedUnits, Holdings holdings, Recorder recorder, Backlog backlog) {
    this.sortedUnits = sortedUnits;
    this.holdings = holdings;
    this.recorder = recorder;
    this.backlog = backlog;
  }

  Map<VnodeId, List<Bytes>> ledgers() {
    return ledgers;
  }

  void replay(Replay.Found unit) {
    List<Entry> entries = new ArrayList<>();
    for (ByteBuffer in = unit.entries(); in.hasRemaining(); ) {
      if (LedgerWrite.isNextIn(in)) {
        entries.add(replay(LedgerWrite.get(in)));
      } else {
        Change change = ChangeFormat.get(in);
        replay(change, Chunks.getBytes(in, change.recordBytes()), unit.number() < sortedUnits);
      }
    }
    entries.addAll(recorder.cut());
    backlog.note(new Unit(unit.file(), unit.number(), entries));
  }

  private LedgerWrite replay(LedgerWrite write) {
    if (write.replaces()) {
      ledgers.remove(write.ledger());
    }
    if (!write.records().isEmpty()) {
      ledgers.computeIfAbsent(write.ledger(), absent -> new ArrayList<>()).addAll(write.records());
    }
    return write;
  }

  private void replay(Change change, Bytes records, boolean isSorted) {
    if (isSorted) {
      recorder.count(change);
    } else {
      check(
          holdings.apply(change, records), "the journal holds only changes that made a difference");
    }
  }
}
