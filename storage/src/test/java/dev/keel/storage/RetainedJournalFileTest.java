package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Large batches, and those of dense segments, stay where the journal put them. */
class RetainedJournalFileTest {
  private static final SegmentId FIRST = segment(1, 0);
  private static final SegmentId SECOND = segment(1, 1);
  private static final SegmentId QUIET = segment(2, 0);

  private final StorageFixture rig = new StorageFixture(1).start();
  private final Map<SegmentId, List<Batch>> written = new LinkedHashMap<>();

  @BeforeEach
  void pour() {
    for (int round = 0; round < 100; round++) {
      append(FIRST, round % 10 == 0 ? 50 : 3_000);
      append(QUIET, 20);
      append(SECOND, 3_000);
      rig.flush();
      rig.world.runFor(Duration.ofMillis(5));
    }
    rig.idle();
  }

  @Test
  void theyAreNotWrittenAgainAndAreReadInOrderWithTheSmallOnes() {
    rig.cutPowerAndRestart();
    rig.idle();

    assertThat(bytesIn(FileKind.SORTED)).isLessThan(100_000);
    assertThat(rig.diskBytes()).isBetween(570_000L, 700_000L);
    written.forEach((segment, batches) -> assertThat(rig.readOn(segment, 0)).isEqualTo(batches));
  }

  @Test
  void smallerOnesStayOnlyIfFewSegmentsShareTheFile() {
    assertThat(shareCopiedOfOneFile(12)).isLessThan(0.1);
    assertThat(shareCopiedOfOneFile(48)).isGreaterThan(1);
  }

  @Test
  void theScrubKeepsItsPaceThoughEachSegmentIsSpreadOverTheWholeFile() {
    StorageSettings usual = StorageSettings.DEFAULT;
    StorageFixture full = new StorageFixture(1, usual).start();
    fillOneFile(full, 12);
    full.world.runFor(usual.sortPeriod().multipliedBy(2));
    full.machine.kill();
    full.flipBit(FileKind.JOURNAL.fileName(0), usual.journal().fileBytes() / 2);

    full.start()
        .world
        .runFor(Duration.ofSeconds(usual.journal().fileBytes() / usual.scrubBytesPerSecond()));

    assertThat(LongStream.range(0, 12).mapToObj(number -> segment(1, number)))
        .anyMatch(full::isDamaged);
  }

  @Test
  void theirFilesAreNotReusedByTheJournal() {
    rig.cutPowerAndRestart();
    rig.fill(List.of(segment(3, 0)), 300, 1_000);
    rig.idle();

    written.forEach((segment, batches) -> assertThat(rig.readOn(segment, 0)).isEqualTo(batches));
  }

  @Test
  void theirSpaceComesBackWhenTheyAreDeleted() {
    rig.segments().delete(SECOND);
    rig.idle();
    assertThat(rig.diskBytes()).isLessThan(350_000);
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(written.get(FIRST));

    rig.segments().delete(FIRST);
    rig.idle();
    assertThat(rig.diskBytes()).isLessThan(15_000);
    assertThat(rig.readOn(QUIET, 0)).isEqualTo(written.get(QUIET));
  }

  @ParameterizedTest
  @EnumSource(ScrubTest.Harm.class)
  void harmToThemIsFoundByTheScrubNeverServedAndGoneOnceMended(ScrubTest.Harm harm) {
    String file = rig.files(FileKind.JOURNAL).get(5);
    harm.befall(rig, file, 5_000);
    rig.world.runFor(Duration.ofSeconds(10));

    assertThat(written.keySet()).anyMatch(rig::isDamaged);
    assertThat(rig.isDamaged(QUIET)).isFalse();
    rig.assertMends(file, written);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATE", "DELETE"})
  void aFileThatIsSeenToHaveLostThemIsNotKeptForMemoryStillHasThem(ScrubTest.Harm harm) {
    StorageFixture fresh = StorageFixture.unscrubbed(1).start();
    List<Batch> batches = new ArrayList<>(fresh.fill(List.of(FIRST), 1, 20_000));
    harm.befall(fresh, FileKind.JOURNAL.fileName(0), 5_000);

    batches.addAll(fresh.fill(List.of(FIRST), 5, 20_000));
    fresh.idle();
    fresh.cutPowerAndRestart();

    assertThat(fresh.readOn(FIRST, 0)).isEqualTo(batches);
  }

  /**
   * Fills one file of the usual size with batches of 2 kB, and reads a segment back from the disk.
   */
  private static double shareCopiedOfOneFile(int segments) {
    StorageSettings usual = StorageSettings.DEFAULT;
    int fileBytes = usual.journal().fileBytes();
    StorageFixture full = new StorageFixture(1, usual).start();
    List<Batch> first = fillOneFile(full, segments);
    full.world.runFor(usual.sortPeriod().multipliedBy(2));
    full.cutPowerAndRestart();
    assertThat(full.readOn(FIRST, 0)).isEqualTo(first);
    return (double)
            full.files(FileKind.SORTED).stream().mapToLong(full.machine.drive()::sizeOf).sum()
        / fileBytes;
  }

  private static List<Batch> fillOneFile(StorageFixture full, int segments) {
    List<SegmentId> all =
        LongStream.range(0, segments).mapToObj(number -> segment(1, number)).toList();
    return full.fill(all, StorageSettings.DEFAULT.journal().fileBytes() / segments / 2_000, 2_000);
  }

  private void append(SegmentId segment, int bytes) {
    written.computeIfAbsent(segment, absent -> new ArrayList<>()).add(rig.append(segment, bytes));
  }

  private long bytesIn(FileKind kind) {
    return rig.files(kind).stream().mapToLong(rig.machine.drive()::sizeOf).sum();
  }
}
