package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The number of files, and the cost of reads and deletions, as a broker grows old. */
class AgingTest {
  private static final SegmentId QUIET = segment(2, 0);
  private static final int FILES = 600;

  /** Larger than a journal file, so that each batch is a sorted file. */
  private static final int FILE_BYTES = 20_000;

  private int opens;
  private int checkpoints;

  @Test
  void tidewatersSortsShareAFile() {
    var fixture = new StorageFixture(1, StorageSettings.DEFAULT).start();
    for (int tick = 0; tick < 1_000; tick++) {
      for (int i = 0; i < 1_125; i++) {
        fixture.append(segment(fixture.world.random().nextInt(150), 1), 270);
      }
      fixture.world.runFor(Duration.ofMillis(100));
    }

    assertThat(fixture.files(FileKind.SORTED)).hasSize(1);
  }

  @Test
  void oldFilesOfAnySizesAreMergedAndTheYoungLeftAlone() {
    StorageFixture fixture = start(8, 200_000);
    List<Batch> batches = new ArrayList<>();
    for (int file = 0; file < FILES; file++) {
      batches.addAll(fixture.fill(List.of(QUIET), 1, file % 3 == 0 ? 100 : FILE_BYTES));
      fixture.world.runFor(Duration.ofMillis(file % 3 == 0 ? 1_100 : 50));
    }
    fixture.idle();

    // 8 MB need 41 files at the least.
    assertThat(fixture.files(FileKind.SORTED)).hasSizeLessThan(75);
    assertThat(fixture.files(FileKind.JOURNAL)).hasSizeBetween(4, 25);
    assertThat(fixture.readOn(QUIET, 0)).isEqualTo(batches);
  }

  @Test
  void aQuietSegmentIsReadAndSoughtWithoutOpeningEveryFile() {
    StorageFixture fixture = start(0, FILE_BYTES);
    List<Batch> quiet = writeHistory(fixture, FILES / 2 - 1);
    fixture.cutPowerAndRestart();

    opens = 0;
    assertThat(fixture.readOn(QUIET, 0)).isEqualTo(quiet);
    assertThat(seek(fixture, 1)).isEqualTo(Result.ok(1L));
    assertThat(opens).isEqualTo(quiet.size());
  }

  @Test
  void aSegmentWithMoreGapsThanAreRememberedIsStillReadWhole() {
    StorageFixture fixture = start(0, FILE_BYTES);
    List<Batch> quiet = writeHistory(fixture, 2);
    fixture.cutPowerAndRestart();

    assertThat(fixture.readOn(QUIET, 0)).isEqualTo(quiet);
    for (long time = 0; time < quiet.size(); time++) {
      assertThat(seek(fixture, time)).isEqualTo(Result.ok(time));
    }
  }

  /** The files of its first extent no longer have anything of it. */
  @ParameterizedTest(name = "its last record is in memory: {0}")
  @ValueSource(booleans = {true, false})
  void aTrimmedQuietSegmentIsSoughtFromItsNewStart(boolean inMemory) {
    StorageFixture fixture = start(0, FILE_BYTES);
    writeBursts(fixture, 4);
    fixture.segments().trim(QUIET, 2);
    fixture.idle();
    if (inMemory) {
      fixture.append(QUIET, 10);
    }

    assertThat(seek(fixture, 0)).isEqualTo(Result.ok(2L));
    assertThat(seek(fixture, 3)).isEqualTo(Result.ok(3L));
  }

  @Test
  void aQuietCopyThatATrimEmptiedIsFilledSoughtAndDeleted() {
    StorageFixture fixture = start(0, FILE_BYTES);
    writeBursts(fixture, 4);
    fixture.segments().trim(QUIET, 10);
    writeBursts(fixture, 2);
    Result<Long> found = seek(fixture, 0);

    fixture.segments().delete(QUIET);
    fixture.idle();
    fixture.cutPowerAndRestart();

    assertThat(found).isEqualTo(Result.ok(10L));
    assertThat(fixture.readOn(QUIET, 10)).isEmpty();
  }

  @Test
  void deletingHalfOfTheHistoryRefusesNoRecordAndTakesFewCheckpoints() {
    StorageFixture fixture = start(0, FILE_BYTES);
    writeHistory(fixture, FILES);

    checkpoints = 0;
    fixture.segments().deleteBelow(segment(1, FILES / 2));
    for (int tick = 0; tick < 500; tick++) {
      assertThat(fixture.segments().isOverloaded()).isFalse();
      fixture.append(segment(3, 0), 50);
      fixture.world.runFor(Duration.ofMillis(10));
    }

    assertThat(fixture.files(FileKind.SORTED)).hasSizeLessThan(FILES / 2 + 15);
    assertThat(checkpoints).isLessThan(FILES / 20);
  }

  /** One segment for each file, and a record of the quiet segment in every {@code period} files. */
  private static List<Batch> writeHistory(StorageFixture fixture, int period) {
    List<Batch> quiet = new ArrayList<>();
    for (int file = 0; file < FILES; file++) {
      if (file % period == 0) {
        quiet.add(fixture.append(QUIET, 10));
      }
      fixture.fill(List.of(segment(1, file)), 1, FILE_BYTES);
      fixture.segments().markComplete(segment(1, file));
      fixture.world.runFor(Duration.ofMillis(50));
    }
    fixture.idle();
    return quiet;
  }

  /** Each record of the quiet segment has a file, and several of another segment follow it. */
  private static void writeBursts(StorageFixture fixture, int records) {
    for (int file = 0; file < 8 * records; file++) {
      fixture.fill(List.of(file % 8 == 0 ? QUIET : segment(1, 0)), 1, FILE_BYTES);
      fixture.world.runFor(Duration.ofMillis(50));
    }
    fixture.idle();
  }

  private static Result<Long> seek(StorageFixture fixture, long timestampMillis) {
    List<Result<Long>> found = new ArrayList<>();
    fixture.segments().seek(QUIET, timestampMillis, found::add);
    fixture.world.runUntil(() -> !found.isEmpty());
    return found.getFirst();
  }

  private StorageFixture start(int youngFiles, long largestFileBytes) {
    StorageSettings tiny = StorageSettings.TINY;
    var sorted = tiny.sorted().withAging(youngFiles, largestFileBytes, tiny.sorted().catalogRows());
    return new StorageFixture(1, tiny.withSorted(sorted)).through(this::counting).start();
  }

  /** Only readers open sorted files through the page cache. */
  private Disk counting(Disk disk) {
    return new ForwardingDisk(disk) {
      @Override
      public DiskFile open(String name) {
        opens += FileKind.SORTED.owns(name) ? 1 : 0;
        checkpoints += name.equals(FileKind.CHECKPOINT.temporaryName(0)) ? 1 : 0;
        return super.open(name);
      }
    };
  }
}
