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

  private final StorageFixture rig = StorageFixture.unscrubbed(1).start();

  @Test
  void aFlippedBitFailsOnlyTheReadsThatNeedItsBlock() {
    List<Batch> batches = fillAndFlipSixth();

    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches.subList(0, 5));
    assertThat(rig.read(FIRST, 5))
        .isEqualTo(
            Result.refused(ErrorCode.MOVED, "This broker's copy of the segment is damaged."));
    assertThat(rig.readOn(FIRST, 6)).isEqualTo(batches.subList(6, 100));
  }

  /** No scrub has been there first, so each read has only its own checks. */
  @Test
  void noFlippedBitInASortedFileIsEverServed() {
    List<Batch> batches = rig.fill(List.of(FIRST), 12, 200);
    rig.idle();
    String file = rig.files(FileKind.SORTED).getFirst();
    Drive drive = rig.machine.drive();
    Drive.Copy sound = drive.copy();

    for (long offset = 0; offset < drive.sizeOf(file); offset += 7) {
      drive.flipBit(file, offset);
      rig.cutPowerAndRestart();
      List<Batch> served = rig.readOn(FIRST, 0);
      assertThat(served).hasSizeLessThan(12).isEqualTo(batches.subList(0, served.size()));
      drive.restore(sound);
    }
  }

  @Test
  void aDamagedCopyIsFencedAndBeginsAgainAndARestartRemembersThat() {
    fillAndFlipSixth();
    rig.read(FIRST, 5);
    rig.flush();

    for (int life = 0; life < 2; life++) {
      rig.cutPowerAndRestart();
      List<SegmentId> heard = new ArrayList<>();
      rig.segments().onDamage(heard::add);
      assertThat(heard).containsExactly(FIRST);
      assertThat(rig.segments().damagedEnd(FIRST)).hasValue(100);
      assertThat(rig.segments().isFenced(FIRST)).isTrue();
      assertThat(rig.segments().summary(FIRST)).isEqualTo(CopySummary.EMPTY);
      rig.idle();
    }
    assertThat(rig.isDamaged(SECOND)).isFalse();
  }

  @Test
  void theRemainsAndTheirFileStayUntilTheCopyIsWholeAgain() {
    List<Batch> batches = rig.fill(TEN, 100, 100);
    CopySummary summary = rig.segments().summary(FIRST);
    rig.idle();
    String file = rig.flipBitOf(batches.getFirst().records(), FileKind.SORTED);
    rig.read(FIRST, 0);

    rig.mend(FIRST, batches.subList(0, 50));
    rig.fill(TEN.subList(1, 10), 300, 100);
    rig.idle();
    rig.cutPowerAndRestart();
    rig.idle();
    assertThat(rig.files(FileKind.SORTED)).contains(file);
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);

    rig.mend(FIRST, batches);
    rig.idle();
    assertThat(rig.files(FileKind.SORTED)).doesNotContain(file);
    assertThat(rig.isDamaged(FIRST)).isFalse();
    assertThat(rig.segments().summary(FIRST)).isEqualTo(summary);
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
    assertThat(rig.readOn(SECOND, 0)).hasSize(400);
  }

  @Test
  void aDamagedFileGoesEvenIfARestartComesJustAfterTheMending() {
    List<Batch> batches = rig.fill(TEN, 5, 100);
    rig.idle();
    String file = rig.flipBitOf(batches.getFirst().records(), FileKind.SORTED);
    rig.cutPowerAndRestart();
    rig.read(FIRST, 0);
    rig.idle();

    rig.mend(FIRST, batches);
    rig.cutPowerAndRestart();
    rig.idle();

    assertThat(rig.files(FileKind.SORTED)).doesNotContain(file);
  }

  @Test
  void settlingMendsACopyThatHadMoreThanWasAgreed() {
    List<Batch> batches = fillAndFlipSixth();
    rig.segments().markComplete(FIRST);
    rig.read(FIRST, 5);

    rig.mend(FIRST, batches.subList(0, 90));
    rig.segments().markComplete(FIRST);
    rig.flush();
    rig.cutPowerAndRestart();

    assertThat(rig.isDamaged(FIRST)).isFalse();
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches.subList(0, 90));
  }

  @Test
  void damageToAHalfMadeEditionCostsNoneOfTheRemains() {
    List<Batch> batches = fillAndFlipSixth();
    rig.read(FIRST, 5);
    rig.mend(FIRST, batches.subList(0, 10));
    rig.idle();
    rig.lose(rig.files(FileKind.SORTED).getLast());
    rig.cutPowerAndRestart();

    rig.readOn(FIRST, 0);

    assertThat(rig.segments().end(FIRST)).isZero();
    assertThat(rig.segments().damagedEnd(FIRST)).hasValue(100);
    assertThat(rig.readOn(FIRST, 6)).isEqualTo(batches.subList(6, 100));
  }

  @Test
  void aMergeThatMeetsDamageReportsItAndLosesNothing() {
    Batch first = rig.fill(TEN, 1, 100).getFirst();
    rig.idle();
    String file = rig.flipBitOf(first.records(), FileKind.SORTED);

    rig.fill(TEN.subList(1, 10), 100, 100);
    rig.idle();

    assertThat(TEN.stream().filter(rig::isDamaged)).containsExactly(FIRST);
    assertThat(rig.files(FileKind.SORTED)).contains(file).hasSizeLessThan(8);
    TEN.forEach(rig.segments()::delete);
    rig.idle();
    assertThat(rig.files(FileKind.SORTED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aMissingFileHidesNothingInTheOthers(int lost) {
    List<Batch> batches = rig.fill(List.of(FIRST), 5, 20_000);
    rig.idle();
    rig.lose(rig.files(FileKind.SORTED).get(lost));
    rig.cutPowerAndRestart();

    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches.subList(0, lost));
    assertThat(rig.readOn(FIRST, lost + 1)).isEqualTo(batches.subList(lost + 1, 5));
    assertThat(rig.isDamaged(FIRST)).isTrue();
  }

  @Test
  void aSearchByTimeDoesNotStepOverDamage() {
    rig.fill(List.of(FIRST), 5, 20_000);
    rig.idle();
    rig.lose(rig.files(FileKind.SORTED).get(1));
    rig.cutPowerAndRestart();
    List<Result<Long>> answers = new ArrayList<>();

    rig.segments().seek(FIRST, 1, answers::add);
    rig.idle();

    assertThat(answers).singleElement().isInstanceOf(Result.Failed.class);
  }

  private List<Batch> fillAndFlipSixth() {
    List<Batch> batches = rig.fill(List.of(FIRST, SECOND), 100, 1_000);
    rig.idle();
    rig.flipBitOf(batches.get(5).records(), FileKind.SORTED);
    return batches;
  }
}
