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

  private final StorageFixture fixture = new StorageFixture(1).start();
  private final Map<SegmentId, List<Batch>> written = new LinkedHashMap<>();

  @BeforeEach
  void pour() {
    for (int round = 0; round < 100; round++) {
      append(FIRST, round % 10 == 0 ? 50 : 3_000);
      append(QUIET, 20);
      append(SECOND, 3_000);
      fixture.flush();
      fixture.world.runFor(Duration.ofMillis(5));
    }
    fixture.idle();
  }

  @Test
  void theyAreNotWrittenAgainAndAreReadInOrderWithTheSmallOnes() {
    fixture.cutPowerAndRestart();
    fixture.idle();

    assertThat(bytesIn(FileKind.SORTED)).isLessThan(100_000);
    assertThat(fixture.diskBytes()).isBetween(570_000L, 700_000L);
    written.forEach(
        (segment, batches) -> assertThat(fixture.readOn(segment, 0)).isEqualTo(batches));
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
    fixture.cutPowerAndRestart();
    fixture.fill(List.of(segment(3, 0)), 300, 1_000);
    fixture.idle();

    written.forEach(
        (segment, batches) -> assertThat(fixture.readOn(segment, 0)).isEqualTo(batches));
  }

  @Test
  void theirSpaceComesBackWhenTheyAreDeleted() {
    fixture.segments().delete(SECOND);
    fixture.idle();
    assertThat(fixture.diskBytes()).isLessThan(350_000);
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(written.get(FIRST));

    fixture.segments().delete(FIRST);
    fixture.idle();
    assertThat(fixture.diskBytes()).isLessThan(15_000);
    assertThat(fixture.readOn(QUIET, 0)).isEqualTo(written.get(QUIET));
  }

  @ParameterizedTest
  @EnumSource(ScrubTest.Corruption.class)
  void damageToThemIsFoundByTheScrubNeverServedAndGoneOnceRepaired(
      ScrubTest.Corruption corruption) {
    String file = fixture.files(FileKind.JOURNAL).get(5);
    corruption.befall(fixture, file, 5_000);
    fixture.world.runFor(Duration.ofSeconds(10));

    assertThat(written.keySet()).anyMatch(fixture::isDamaged);
    assertThat(fixture.isDamaged(QUIET)).isFalse();
    fixture.assertRepairs(file, written);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATE", "DELETE"})
  void aFileThatIsSeenToHaveLostThemIsNotKeptForMemoryStillHasThem(
      ScrubTest.Corruption corruption) {
    StorageFixture fresh = StorageFixture.unscrubbed(1).start();
    List<Batch> batches = new ArrayList<>(fresh.fill(List.of(FIRST), 1, 20_000));
    corruption.befall(fresh, FileKind.JOURNAL.fileName(0), 5_000);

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
    written
        .computeIfAbsent(segment, absent -> new ArrayList<>())
        .add(fixture.append(segment, bytes));
  }

  private long bytesIn(FileKind kind) {
    return fixture.files(kind).stream().mapToLong(fixture.machine.drive()::sizeOf).sum();
  }
}
