package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SortAndCompactionTest {
  private static final SegmentId FIRST = segment(1, 0);
  private static final List<SegmentId> TEN =
      LongStream.range(0, 10).mapToObj(number -> segment(1, number)).toList();

  private final StorageFixture rig = new StorageFixture(1).start();

  @Test
  void onlyTheNewestBatchesStayInMemory() {
    List<Batch> batches = rig.fill(List.of(FIRST), 200, 1_000);
    rig.idle();
    List<Result<List<Batch>>> answers = new ArrayList<>();

    rig.segments().read(FIRST, 0, 1, 1_000, answers::add);
    rig.segments().read(FIRST, 199, 200, 1_000, answers::add);

    assertThat(answers).containsExactly(Result.ok(List.of(batches.getLast())));
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void aCachedBatchDoesNotKeepItsNetworkFrameAlive() {
    rig.append(FIRST, 100);

    assertThat(rig.readOn(FIRST, 0).getFirst().records().array()).hasSize(100);
  }

  @Test
  void filesOfManySmallRunsAreMerged() {
    List<Batch> batches = rig.fill(TEN, 150, 100);
    rig.idle();

    // 1,500 batches of this size are sorted about 14 times.
    assertThat(rig.files(FileKind.SORTED)).hasSizeBetween(2, 7);
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void oneReadGathersAQuietSegmentFromSeveralFiles() {
    List<Batch> quiet = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      quiet.add(rig.append(FIRST, 10));
      rig.fill(List.of(segment(2, 0)), 1, 20_000);
    }
    rig.idle();
    List<Result<List<Batch>>> answers = new ArrayList<>();

    rig.segments().read(FIRST, 3, 40, 1_000, answers::add);
    rig.world.runUntil(() -> !answers.isEmpty());

    assertThat(rig.files(FileKind.SORTED)).hasSize(40);
    assertThat(answers).containsExactly(Result.ok(quiet.subList(3, 19)));
  }

  @Test
  void aLargeCatalogIsNotWrittenAfterEverySortAndARecoverySortsAgain() {
    LongStream.range(0, 500).forEach(number -> rig.segments().fence(segment(2, number)));
    rig.idle();
    rig.world.runFor(StorageSettings.TINY.sortPeriod().dividedBy(4));
    String checkpoint = FileKind.CHECKPOINT.fileName(0);
    Bytes before = rig.contents(checkpoint);

    List<Batch> batches = rig.fill(List.of(FIRST), 40, 1_000);

    assertThat(rig.files(FileKind.SORTED)).isNotEmpty();
    assertThat(rig.contents(checkpoint)).isEqualTo(before);
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
    rig.cutPowerAndRestart();
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
    rig.idle();
    assertThat(rig.contents(checkpoint)).isNotEqualTo(before);
  }

  @Test
  void aFirehoseIsNotMergedAndKeepsFewFilesOpen() {
    List<Batch> batches = rig.fill(List.of(FIRST), 40, 20_000);
    rig.idle();

    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
    assertThat(rig.files(FileKind.SORTED)).hasSize(40);
    StorageSettings settings = StorageSettings.TINY;
    int journalAndSpare = 2;
    assertThat(rig.machine.openFiles())
        .isLessThanOrEqualTo(settings.readers() * settings.sorted().openFiles() + journalAndSpare);
  }

  @Test
  void theLargestRecordGoesThroughTheJournalAndASortedFile() {
    List<Batch> batches = rig.fill(List.of(FIRST), 1, 8 << 20);
    rig.cutPowerAndRestart();
    rig.idle();
    rig.cutPowerAndRestart();

    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void storageIsOverloadedUntilTheSorterCatchesUp() {
    rig.append(FIRST, 100_000);
    assertThat(rig.segments().isOverloaded()).isFalse();
    rig.append(FIRST, 200_000);
    assertThat(rig.segments().isOverloaded()).isTrue();

    rig.idle();

    assertThat(rig.segments().isOverloaded()).isFalse();
  }

  @Test
  void deletingMostSegmentsFreesMostOfTheSpace() {
    List<Batch> kept = rig.fill(TEN.reversed(), 150, 300);
    rig.idle();
    long before = rig.diskBytes();

    rig.segments().deleteBelow(TEN.getLast());
    rig.idle();

    assertThat(rig.diskBytes()).isLessThan(before / 7);
    rig.cutPowerAndRestart();
    assertThat(rig.readOn(TEN.getLast(), 0)).isEqualTo(kept);
    assertThat(rig.segments().isFenced(FIRST)).isTrue();
  }

  @Test
  void aStallOfTheDiskDoesNotPutTidyingOffOnceItIsOver() {
    rig.fill(TEN.reversed(), 150, 300);
    rig.idle();
    long before = rig.diskBytes();
    List<String> files = rig.files(FileKind.SORTED);
    rig.segments().deleteBelow(TEN.getLast());
    rig.world.runUntil(() -> !files.containsAll(rig.files(FileKind.SORTED)));

    rig.machine.drive().slowFlushesBy(Duration.ofMinutes(1));
    rig.world.runFor(Duration.ofSeconds(1));
    rig.machine.drive().slowFlushesBy(Duration.ZERO);
    rig.world.runUntil(() -> !rig.machine.drive().isBusy(), Duration.ofHours(1));
    rig.idle();

    assertThat(rig.diskBytes()).isLessThan(before / 7);
  }

  @Test
  void spaceComesBackEvenUnderALoadThatNeverLetsUp() {
    SegmentId quiet = segment(2, 0);
    for (int number = 0; number < 1_500; number++) {
      rig.world.runUntil(() -> !rig.segments().isOverloaded());
      rig.append(quiet, 10);
      rig.append(segment(1, number), 20_000);
      rig.segments().deleteBelow(segment(1, number - 5));
    }

    // Of the 30 MB that were written, about 0.2 are live.
    assertThat(rig.diskBytes()).isLessThan(3_000_000);
    assertThat(rig.readOn(quiet, 0)).hasSize(1_500);
  }

  @Test
  void anIdleBrokerKeepsNoOldJournalFilesForReuse() {
    for (int rounds = 10; rounds < 40; rounds++) {
      rig.fill(List.of(FIRST), rounds, 1_000);
      rig.idle();

      assertThat(rig.files(FileKind.JOURNAL)).as("the current one, and a spare").hasSizeLessThan(3);
    }
  }

  @Test
  void anIdleBrokerFreesDeadRecordsThatAreStillInItsJournal() {
    Bytes entry = Bytes.utf8("entry");
    rig.raftLogs().onRewriteRequested(ledger -> rig.raftLogs().replace(ledger, List.of(entry)));
    rig.raftLogs().append(VnodeId.ROOT, entry);
    rig.fill(List.of(FIRST), 10, 1_000);

    rig.segments().delete(FIRST);
    rig.idle();

    assertThat(rig.diskBytes()).isLessThan(1_000);
  }
}
