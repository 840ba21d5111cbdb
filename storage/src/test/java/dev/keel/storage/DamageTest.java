package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.simulator.Drive;
import dev.keel.storage.format.FileKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
  private static final SegmentId FIRST = segment(1, 0);
  private static final SegmentId SECOND = segment(1, 1);
  private static final List<SegmentId> TEN =
      LongStream.range(0, 10).mapToObj(number -> segment(1, number)).toList();

  /** Of a file with twelve blocks. It ends with its root's mirror, which only the scrub reads. */
  private static final int ROOT_BYTES = 195;

  private final StorageFixture fixture = StorageFixture.unscrubbed(1).start();

  @Test
  void aFlippedBitFailsOnlyTheReadsThatNeedItsBlock() {
    List<Batch> batches = fillAndFlipSixth();

    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches.subList(0, 5));
    assertThat(fixture.read(FIRST, 5))
        .isEqualTo(
            Result.refused(ErrorCode.MOVED, "This broker's copy of the segment is damaged."));
    assertThat(fixture.readOn(FIRST, 6)).isEqualTo(batches.subList(6, 100));
  }

  /** No scrub has been there first, so each read has only its own checks. */
  @Test
  void noFlippedBitInASortedFileIsEverServed() {
    List<Batch> batches = fixture.fill(List.of(FIRST), 12, 200);
    fixture.idle();
    String file = fixture.files(FileKind.SORTED).getFirst();
    Drive drive = fixture.machine.drive();
    Drive.Copy sound = drive.copy();

    for (long offset = 0; offset < drive.sizeOf(file); offset += 7) {
      drive.flipBit(file, offset);
      fixture.cutPowerAndRestart();
      List<Batch> served = fixture.readOn(FIRST, 0);
      assertThat(served).isEqualTo(batches.subList(0, served.size()));
      boolean inMirror = offset >= drive.sizeOf(file) - ROOT_BYTES;
      assertThat(inMirror ? served.size() == 12 : fixture.isDamaged(FIRST)).isTrue();
      drive.restore(sound);
    }
  }

  @Test
  void aDamagedCopyIsFencedAndBeginsAgainAndARestartRemembersThat() {
    fillAndFlipSixth();
    fixture.read(FIRST, 5);
    fixture.flush();

    for (int life = 0; life < 2; life++) {
      fixture.cutPowerAndRestart();
      List<SegmentId> heard = new ArrayList<>();
      fixture.segments().onDamage(heard::add);
      assertThat(heard).containsExactly(FIRST);
      assertThat(fixture.segments().damagedEnd(FIRST)).hasValue(100);
      assertThat(fixture.segments().isFenced(FIRST)).isTrue();
      assertThat(fixture.segments().summary(FIRST)).isEqualTo(CopySummary.EMPTY);
      fixture.idle();
    }
    assertThat(fixture.isDamaged(SECOND)).isFalse();
  }

  @Test
  void theDamagedVersionAndItsFileStayUntilTheCopyIsWholeAgain() {
    List<Batch> batches = fixture.fill(TEN, 100, 100);
    CopySummary summary = fixture.segments().summary(FIRST);
    fixture.idle();
    String file = fixture.flipBitOf(batches.getFirst().records(), FileKind.SORTED);
    fixture.read(FIRST, 0);

    fixture.repair(FIRST, batches.subList(0, 50));
    fixture.fill(TEN.subList(1, 10), 300, 100);
    fixture.idle();
    fixture.cutPowerAndRestart();
    fixture.idle();
    assertThat(fixture.files(FileKind.SORTED)).contains(file);
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);

    fixture.repair(FIRST, batches);
    fixture.idle();
    assertThat(fixture.files(FileKind.SORTED)).doesNotContain(file);
    assertThat(fixture.isDamaged(FIRST)).isFalse();
    assertThat(fixture.segments().summary(FIRST)).isEqualTo(summary);
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
    assertThat(fixture.readOn(SECOND, 0)).hasSize(400);
  }

  @Test
  void aDamagedFileGoesEvenIfARestartComesJustAfterTheRepair() {
    List<Batch> batches = fixture.fill(TEN, 5, 100);
    fixture.idle();
    String file = fixture.flipBitOf(batches.getFirst().records(), FileKind.SORTED);
    fixture.cutPowerAndRestart();
    fixture.read(FIRST, 0);
    fixture.idle();

    fixture.repair(FIRST, batches);
    fixture.cutPowerAndRestart();
    fixture.idle();

    assertThat(fixture.files(FileKind.SORTED)).doesNotContain(file);
  }

  @Test
  void completingRepairsACopyThatHadMoreThanWasAgreed() {
    List<Batch> batches = fillAndFlipSixth();
    fixture.segments().markComplete(FIRST);
    fixture.read(FIRST, 5);

    fixture.repair(FIRST, batches.subList(0, 90));
    fixture.segments().markComplete(FIRST);
    fixture.flush();
    fixture.cutPowerAndRestart();

    assertThat(fixture.isDamaged(FIRST)).isFalse();
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches.subList(0, 90));
  }

  @Test
  void damageToAHalfRepairedVersionCostsNoneOfTheDamagedVersion() {
    List<Batch> batches = fillAndFlipSixth();
    fixture.read(FIRST, 5);
    // A retained journal file takes no more runs, so the repair has a sorted file to itself.
    fixture.fill(List.of(SECOND), 1, 100_000);
    fixture.idle();
    fixture.repair(FIRST, batches.subList(0, 10));
    fixture.idle();
    fixture.lose(fixture.files(FileKind.SORTED).getLast());
    fixture.cutPowerAndRestart();

    fixture.readOn(FIRST, 0);

    assertThat(fixture.segments().end(FIRST)).isZero();
    assertThat(fixture.segments().damagedEnd(FIRST)).hasValue(100);
    assertThat(fixture.readOn(FIRST, 6)).isEqualTo(batches.subList(6, 100));
  }

  @Test
  void aCompactionThatMeetsDamageReportsItAndLosesNothing() {
    Batch first = fixture.fill(TEN, 1, 100).getFirst();
    fixture.idle();
    String file = fixture.flipBitOf(first.records(), FileKind.SORTED);

    // The file fills, and the merge of its runs reads the short blocks.
    fixture.fill(TEN.subList(1, 10), 200, 100);
    fixture.idle();

    assertThat(TEN.stream().filter(fixture::isDamaged)).containsExactly(FIRST);
    assertThat(fixture.files(FileKind.SORTED)).contains(file).hasSizeLessThan(8);
    TEN.forEach(fixture.segments()::delete);
    fixture.idle();
    assertThat(fixture.files(FileKind.SORTED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aMissingFileHidesNothingInTheOthers(int lost) {
    List<Batch> batches = fixture.fill(List.of(FIRST), 5, 20_000);
    fixture.idle();
    fixture.lose(fixture.files(FileKind.SORTED).get(lost));
    fixture.cutPowerAndRestart();

    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches.subList(0, lost));
    assertThat(fixture.readOn(FIRST, lost + 1)).isEqualTo(batches.subList(lost + 1, 5));
    assertThat(fixture.isDamaged(FIRST)).isTrue();
  }

  @Test
  void aSearchByTimeDoesNotStepOverDamage() {
    fixture.fill(List.of(FIRST), 5, 20_000);
    fixture.idle();
    fixture.lose(fixture.files(FileKind.SORTED).get(1));
    fixture.cutPowerAndRestart();
    List<Result<Long>> answers = new ArrayList<>();

    fixture.segments().seek(FIRST, 1, answers::add);
    fixture.idle();

    assertThat(answers).singleElement().isInstanceOf(Result.Failed.class);
  }

  /** The copy may have been surplus, so that its segment lives on with the record passed over. */
  @Test
  void norIfTheCopyIsDeletedMeanwhile() {
    fixture.fill(List.of(FIRST), 5, 20_000);
    fixture.idle();
    fixture.lose(fixture.files(FileKind.SORTED).get(1));
    fixture.cutPowerAndRestart();
    List<Result<Long>> answers = new ArrayList<>();

    fixture.segments().seek(FIRST, 1, answers::add);
    fixture.segments().delete(FIRST);
    fixture.idle();

    assertThat(answers).singleElement().isInstanceOf(Result.Failed.class);
  }

  private List<Batch> fillAndFlipSixth() {
    List<Batch> batches = fixture.fill(List.of(FIRST, SECOND), 100, 1_000);
    fixture.idle();
    fixture.flipBitOf(batches.get(5).records(), FileKind.SORTED);
    return batches;
  }
}
