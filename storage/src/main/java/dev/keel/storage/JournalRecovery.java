package dev.keel.storage;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.journal.ChangeEncoder;
import dev.keel.storage.journal.ChangeFormat;
import dev.keel.storage.journal.JournalEntry;
import dev.keel.storage.journal.JournalPadding;
import dev.keel.storage.journal.JournalReplay;
import dev.keel.storage.journal.JournalUnit;
import dev.keel.storage.journal.RaftLogKey;
import dev.keel.storage.journal.RaftLogWrite;
import dev.keel.storage.journal.SegmentChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Rebuilds the segment copies and the Raft logs from replayed journal units at startup. It copies
 * any bytes that it keeps.
 */
final class JournalRecovery {
  private final long sortedUnits;
  private final LocalSegments localSegments;
  private final ChangeEncoder encoder;
  private final JournalTrimmer trimmer;
  private final Map<RaftLogKey, List<Bytes>> raftLogs = new LinkedHashMap<>();

  JournalRecovery(
      long sortedUnits,
      LocalSegments localSegments,
      ChangeEncoder encoder,
      JournalTrimmer trimmer) {
    this.sortedUnits = sortedUnits;
    this.localSegments = localSegments;
    this.encoder = encoder;
    this.trimmer = trimmer;
  }

  Map<RaftLogKey, List<Bytes>> raftLogs() {
    return raftLogs;
  }

  void replay(JournalReplay.ReplayedUnit unit) {
    List<JournalEntry> entries = new ArrayList<>();
    for (ByteBuffer in = unit.entries(); in.hasRemaining(); ) {
      if (JournalPadding.isNextIn(in)) {
        entries.add(JournalPadding.get(in));
      } else if (RaftLogWrite.isNextIn(in)) {
        entries.add(replay(RaftLogWrite.get(in)));
      } else {
        SegmentChange change = ChangeFormat.get(in);
        replay(change, ChunkReader.getBytes(in, change.recordBytes()), unit.number() < sortedUnits);
      }
    }
    entries.addAll(encoder.takeEntries());
    trimmer.track(new JournalUnit(unit.file(), unit.number(), entries));
  }

  private RaftLogWrite replay(RaftLogWrite write) {
    if (write.replaces()) {
      raftLogs.remove(write.key());
    }
    if (!write.records().isEmpty()) {
      raftLogs.computeIfAbsent(write.key(), absent -> new ArrayList<>()).addAll(write.records());
    }
    return write;
  }

  private void replay(SegmentChange change, Bytes records, boolean isSorted) {
    if (isSorted) {
      encoder.count(change);
    } else {
      check(
          localSegments.apply(change, records),
          "the journal holds only changes that made a difference");
    }
  }
}
