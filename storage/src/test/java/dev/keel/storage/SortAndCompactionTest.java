package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.FlushWatermarkFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SortAndCompactionTest {
  private static final SegmentId FIRST = segment(1, 0);
  private static final List<SegmentId> TEN =
      LongStream.range(0, 10).mapToObj(number -> segment(1, number)).toList();

  private final StorageFixture fixture = new StorageFixture(1).start();

  @Test
  void onlyTheNewestBatchesStayInMemory() {
    List<Batch> batches = fixture.fill(List.of(FIRST), 200, 1_000);
    fixture.idle();
    List<Result<List<Batch>>> answers = new ArrayList<>();

    fixture.segments().read(FIRST, 0, 1, 1_000, answers::add);
    fixture.segments().read(FIRST, 199, 200, 1_000, answers::add);

    assertThat(answers).containsExactly(Result.ok(List.of(batches.getLast())));
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void aCachedBatchDoesNotKeepItsNetworkFrameAlive() {
    fixture.append(FIRST, 100);

    assertThat(fixture.readOn(FIRST, 0).getFirst().records().array()).hasSize(100);
  }

  @Test
  void filesOfManySmallRunsAreCompacted() {
    List<Batch> batches = fixture.fill(TEN, 150, 100);
    fixture.idle();

    // 1,500 batches of this size are sorted about 14 times.
    assertThat(fixture.files(FileKind.SORTED)).hasSizeBetween(2, 7);
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void oneReadGathersAQuietSegmentFromSeveralFiles() {
    List<Batch> quiet = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      quiet.add(fixture.append(FIRST, 10));
      fixture.fill(List.of(segment(2, 0)), 1, 20_000);
    }
    fixture.idle();
    List<Result<List<Batch>>> answers = new ArrayList<>();

    fixture.segments().read(FIRST, 3, 40, 1_000, answers::add);
    fixture.world.runUntil(() -> !answers.isEmpty());

    assertThat(fixture.files(FileKind.SORTED)).hasSize(40);
    assertThat(answers).containsExactly(Result.ok(quiet.subList(3, 19)));
  }

  @Test
  void aLargeCatalogIsNotWrittenAfterEverySortAndARecoverySortsAgain() {
    LongStream.range(0, 500).forEach(number -> fixture.segments().fence(segment(2, number)));
    fixture.idle();
    fixture.world.runFor(StorageSettings.TINY.sortPeriod().dividedBy(4));
    String checkpoint = FileKind.CHECKPOINT.fileName(0);
    Bytes before = fixture.contents(checkpoint);

    List<Batch> batches = fixture.fill(List.of(FIRST), 40, 1_000);

    assertThat(fixture.files(FileKind.SORTED)).isNotEmpty();
    assertThat(fixture.contents(checkpoint)).isEqualTo(before);
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
    fixture.cutPowerAndRestart();
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
    fixture.idle();
    assertThat(fixture.contents(checkpoint)).isNotEqualTo(before);
  }

  @Test
  void aFirehoseIsNotCompactedAndKeepsFewFilesOpen() {
    List<Batch> batches = fixture.fill(List.of(FIRST), 40, 20_000);
    fixture.idle();

    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
    assertThat(fixture.files(FileKind.SORTED)).hasSize(40);
    StorageSettings settings = StorageSettings.TINY;
    int journalAndSpare = 2;
    assertThat(fixture.machine.openFiles())
        .isLessThanOrEqualTo(settings.readers() * settings.sorted().openFiles() + journalAndSpare);
  }

  @Test
  void theLargestRecordGoesThroughTheJournalAndASortedFile() {
    List<Batch> batches = fixture.fill(List.of(FIRST), 1, 8 << 20);
    fixture.cutPowerAndRestart();
    fixture.idle();
    fixture.cutPowerAndRestart();

    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void storageIsOverloadedUntilTheSorterCatchesUp() {
    fixture.append(FIRST, 100_000);
    assertThat(fixture.segments().isOverloaded()).isFalse();
    fixture.append(FIRST, 200_000);
    assertThat(fixture.segments().isOverloaded()).isTrue();

    fixture.idle();

    assertThat(fixture.segments().isOverloaded()).isFalse();
  }

  @Test
  void deletingMostSegmentsFreesMostOfTheSpace() {
    List<Batch> kept = fixture.fill(TEN.reversed(), 150, 300);
    fixture.idle();
    long before = fixture.diskBytes();

    fixture.segments().deleteBelow(TEN.getLast());
    fixture.idle();

    assertThat(fixture.diskBytes()).isLessThan(before / 7);
    fixture.cutPowerAndRestart();
    assertThat(fixture.readOn(TEN.getLast(), 0)).isEqualTo(kept);
    assertThat(fixture.segments().isFenced(FIRST)).isTrue();
  }

  @Test
  void aStallOfTheDiskDoesNotPutCompactionOffOnceItIsOver() {
    fixture.fill(TEN.reversed(), 150, 300);
    fixture.idle();
    long before = fixture.diskBytes();
    List<String> files = fixture.files(FileKind.SORTED);
    fixture.segments().deleteBelow(TEN.getLast());
    fixture.world.runUntil(() -> !files.containsAll(fixture.files(FileKind.SORTED)));

    fixture.machine.drive().slowFlushesBy(Duration.ofMinutes(1));
    fixture.world.runFor(Duration.ofSeconds(1));
    fixture.machine.drive().slowFlushesBy(Duration.ZERO);
    fixture.world.runUntil(() -> !fixture.machine.drive().isBusy(), Duration.ofHours(1));
    fixture.idle();

    assertThat(fixture.diskBytes()).isLessThan(before / 7);
  }

  @Test
  void spaceComesBackEvenUnderALoadThatNeverLetsUp() {
    SegmentId quiet = segment(2, 0);
    for (int number = 0; number < 1_500; number++) {
      fixture.world.runUntil(() -> !fixture.segments().isOverloaded());
      fixture.append(quiet, 10);
      fixture.append(segment(1, number), 20_000);
      fixture.segments().deleteBelow(segment(1, number - 5));
    }

    // Of the 30 MB that were written, about 0.2 are live.
    assertThat(fixture.diskBytes()).isLessThan(3_000_000);
    assertThat(fixture.readOn(quiet, 0)).hasSize(1_500);
  }

  @Test
  void anIdleBrokerKeepsNoOldJournalFilesForReuse() {
    for (int rounds = 10; rounds < 40; rounds++) {
      fixture.fill(List.of(FIRST), rounds, 1_000);
      fixture.idle();

      assertThat(fixture.files(FileKind.JOURNAL))
          .as("the current one, and a spare")
          .hasSizeLessThan(3);
    }
  }

  @Test
  void anIdleBrokerFreesDeadRecordsThatAreStillInItsJournal() {
    Bytes entry = Bytes.utf8("entry");
    fixture
        .raftLogs()
        .onRewriteRequested(group -> fixture.raftLogs().replace(group, List.of(entry)));
    fixture.raftLogs().append(VnodeId.ROOT, entry);
    fixture.fill(List.of(FIRST), 10, 1_000);

    fixture.segments().delete(FIRST);
    fixture.idle();

    long watermarkBytes = fixture.machine.drive().sizeOf(FlushWatermarkFile.FILE);
    assertThat(fixture.diskBytes() - watermarkBytes).isLessThan(1_000);
  }
}
