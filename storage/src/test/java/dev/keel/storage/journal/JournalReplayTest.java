package dev.keel.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.simulator.World;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JournalReplayTest {
  private final Disk disk = new World(1).addMachine("broker").disk();

  @Test
  void aNewHeaderDoesNotReviveTheOldEntriesThatAReusedFileHasBehindIt() {
    writeOneUnit("draft", 0, "old");
    String oldName = FileKind.JOURNAL.fileName(0);
    ByteBuffer oldContents = disk.readAll(oldName).orElseThrow().buffer();
    writeOneUnit(oldName, 1, "new");
    int bodyOffset = FileKind.HEADER_BYTES + JournalUnitHeader.BYTES;
    try (DiskFile file = disk.open(FileKind.JOURNAL.fileName(1))) {
      // A power cut kept the sector with the unit's header, and lost those after it.
      file.write(bodyOffset, oldContents.position(bodyOffset));
    }

    List<JournalReplay.ReplayedUnit> replayed = new ArrayList<>();
    JournalFileStart next = JournalReplay.run(disk, new JournalFileStart(1, 0), 0, replayed::add);

    assertThat(replayed).isEmpty();
    assertThat(next).isEqualTo(new JournalFileStart(2, 0));
  }

  private void writeOneUnit(String draft, long number, String record) {
    JournalFile file = JournalFile.create(disk, draft, number, 100 + number);
    JournalEntry entry =
        new RaftLogWrite(RaftLogKey.logOf(VnodeId.ROOT), false, List.of(Bytes.utf8(record)));
    file.write(
        List.of(new JournalUnit(new JournalFileStart(number, 0), 0, List.of(entry))),
        ByteBuffer.allocate(1_000));
    file.close();
  }
}
