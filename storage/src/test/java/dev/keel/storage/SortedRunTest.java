package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.runtime.ForwardingFile;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A sorted file grows by runs, which are merged without copying their long blocks. */
class SortedRunTest {
  private static final SegmentId QUIET = segment(2, 0);
  private static final List<SegmentId> BUSY =
      LongStream.range(0, 4).mapToObj(number -> segment(1, number)).toList();

  private long sortedBytesWritten;
  private final StorageFixture fixture =
      StorageFixture.unscrubbed(1).through(this::counting).start();

  @Test
  void aBusyBrokersFilesReachTheLargestSizeAndItsRecordsAreWrittenToThemOnce() {
    List<Batch> batches = fixture.fill(BUSY, 250, 1_000);
    fixture.idle();

    // A megabyte is sorted 60 times, and a file holds 128 KiB.
    assertThat(fixture.files(FileKind.SORTED)).hasSizeBetween(8, 11);
    assertThat(census().mergedInPlaceFiles()).isGreaterThanOrEqualTo(7);
    assertThat(sortedBytesWritten).isLessThan(1_200_000);
    fixture.cutPowerAndRestart();
    assertThat(fixture.readOn(BUSY.getFirst(), 0)).isEqualTo(batches);
  }

  @Test
  void aQuietSegmentsShortBlocksAreJoined() {
    List<Batch> quiet = new ArrayList<>();
    for (int sort = 0; sort < 10; sort++) {
      quiet.add(fixture.append(QUIET, 10));
      fixture.fill(BUSY, 4, 1_000);
    }
    fixture.idle();
    String first = fixture.files(FileKind.SORTED).getFirst();

    // The first match is the block as it was sorted, which the merged index no longer names.
    assertThat(fixture.flipBitOf(quiet.getFirst().records(), FileKind.SORTED)).isEqualTo(first);
    assertThat(first).isEqualTo(FileKind.SORTED.fileName(1));
    assertThat(fixture.readOn(QUIET, 0)).isEqualTo(quiet);
  }

  @Test
  void aFileOfMostlyShortBlocksIsCopiedSoThatItWastesNoSpace() {
    List<SegmentId> many = LongStream.range(0, 200).mapToObj(number -> segment(1, number)).toList();
    List<Batch> batches = fixture.fill(many, 10, 100);
    fixture.idle();

    assertThat(census().mergedFiles()).isPositive();
    assertThat(census().mergedInPlaceFiles()).isZero();
    assertThat(fixture.readOn(many.getFirst(), 0)).isEqualTo(batches);
  }

  @Test
  void whatDiedBeforeAMergeInPlaceStillCountsAsSpaceToFree() {
    fixture.fill(BUSY, 10, 1_000);
    fixture.idle();
    fixture.segments().delete(BUSY.get(0));
    fixture.fill(List.of(QUIET), 1, 1_000);
    fixture.idle();
    assertThat(census().mergedInPlaceFiles()).isEqualTo(1);

    fixture.segments().delete(BUSY.get(1));
    fixture.idle();

    assertThat(fixture.files(FileKind.SORTED)).doesNotContain(FileKind.SORTED.fileName(1));
  }

  @Test
  void noRunIsAddedToAFileThatHasGoneMissing() {
    fixture.fill(BUSY, 1, 1_000);
    fixture.idle();
    fixture.lose(fixture.files(FileKind.SORTED).getFirst());

    List<Batch> batches = fixture.fill(List.of(QUIET), 5, 1_000);
    fixture.idle();
    fixture.cutPowerAndRestart();

    assertThat(fixture.readOn(QUIET, 0)).isEqualTo(batches);
  }

  private StorageCensus census() {
    fixture.append(segment(3, 0), 1);
    fixture.idle();
    return StorageCensus.of(fixture.machine.disk());
  }

  private Disk counting(Disk disk) {
    return new ForwardingDisk(disk) {
      @Override
      public DiskFile openUncached(String name) {
        return new ForwardingFile(super.openUncached(name)) {
          @Override
          public void write(long offset, ByteBuffer from) {
            sortedBytesWritten += FileKind.SORTED.owns(name) ? from.remaining() : 0;
            super.write(offset, from);
          }
        };
      }
    };
  }
}
