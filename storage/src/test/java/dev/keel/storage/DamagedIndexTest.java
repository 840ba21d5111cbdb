package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.simulator.Drive;
import dev.keel.storage.format.FileKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every record of a sorted file is found through its header and a root. */
class DamagedIndexTest {
  private static final SegmentId SEGMENT = segment(1, 0);
  private static final int SECTOR_BYTES = StorageSettings.TINY.sorted().blockBytes() / 2;

  private final StorageFixture fixture = StorageFixture.unscrubbed(1).start();

  /**
   * Each batch is a block, and a page of the index covers four. A sector may hit a page and a
   * block.
   */
  @Test
  void noDamagedSectorHidesTheWholeFile() {
    List<Batch> batches = fixture.fill(List.of(SEGMENT), 12, 600);
    fixture.idle();
    assertThat(fixture.files(FileKind.SORTED)).hasSize(1);
    String file = fixture.files(FileKind.SORTED).getFirst();
    Drive drive = fixture.machine.drive();
    Drive.Copy sound = drive.copy();
    long size = drive.sizeOf(file);

    for (long sector = 0; sector < size; sector += SECTOR_BYTES) {
      drive.restore(sound);
      for (long offset = sector; offset < Math.min(size, sector + SECTOR_BYTES); offset++) {
        drive.flipBit(file, offset);
      }
      fixture.start();

      assertThat(batches)
          .filteredOn(batch -> fixture.readOn(SEGMENT, batch.position()).contains(batch))
          .as("the batches that can be read after damage at %d", sector)
          .hasSizeGreaterThanOrEqualTo(7);
    }
  }
}
