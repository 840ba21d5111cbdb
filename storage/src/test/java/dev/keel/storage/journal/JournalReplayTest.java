package dev.keel.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.runtime.ForwardingFile;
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

  /** A file grows for as long as no other can be made, as when the inodes have run out. */
  @Test
  void aFileThatOutgrewItsSizeIsNotReadIntoMemoryAtOnce() {
    JournalFile file = JournalFile.create(disk, "draft", 0, 100);
    var start = new JournalFileStart(0, 0);
    JournalEntry entry =
        new RaftLogWrite(
            RaftLogKey.logOf(VnodeId.ROOT), false, List.of(Bytes.wrap(new byte[300_000])));
    for (int unit = 0; unit < 60; unit++) {
      file.write(
          List.of(new JournalUnit(start, unit, List.of(entry))), ByteBuffer.allocate(65_536));
    }
    List<Integer> reads = new ArrayList<>();
    Disk watched =
        new ForwardingDisk(disk) {
          @Override
          public DiskFile open(String name) {
            return new ForwardingFile(super.open(name)) {
              @Override
              public void read(long offset, ByteBuffer into) {
                reads.add(into.remaining());
                super.read(offset, into);
              }
            };
          }
        };

    assertThat(JournalReplay.run(watched, start, 60, unit -> {}).unit()).isEqualTo(60);
    assertThat(reads).allMatch(bytes -> bytes <= 4 << 20);

    // Only the units beyond it show that the damaged one had been flushed.
    try (DiskFile damaged = disk.open(FileKind.JOURNAL.fileName(0))) {
      damaged.write(100, ByteBuffer.allocate(10 << 20).put(0, (byte) 1));
    }
    assertThatThrownBy(() -> JournalReplay.run(disk, start, 0, unit -> {}))
        .hasMessageContaining("is damaged at byte 20");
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
