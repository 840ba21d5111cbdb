package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.simulator.Drive;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.FlushWatermarkFile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushWatermarkTest {
  private static final SegmentId SEGMENT = segment(1, 1);
  private static final Duration BACKGROUND_FSYNC = Duration.ofMillis(200);

  private final StorageFixture rig = new StorageFixture(1).start();
  private final Drive drive = rig.machine.drive();

  @Test
  void aJournalThatIsTruncatedAtAnyByteOfItsLastAcknowledgedWriteRefusesTheStart() {
    rig.fill(List.of(SEGMENT), 2, 100);
    long before = drive.filledBytesOf(lastFile());
    rig.fill(List.of(SEGMENT), 1, 10);

    for (long length = drive.filledBytesOf(lastFile()) - 1; length >= before; length--) {
      rig.machine.kill();
      drive.truncate(lastFile(), length);
      assertStartIsRefused();
    }
  }

  @Test
  void soDoesOneWhoseTailIsZeroed() {
    rig.fill(List.of(SEGMENT), 3, 100);
    rig.machine.kill();

    drive.zeroTail(lastFile(), drive.filledBytesOf(lastFile()) - 1);

    assertStartIsRefused();
  }

  @Test
  void soDoesOneWhoseLastFileIsMissing() {
    rig.fill(List.of(SEGMENT), 3, 100);
    rig.machine.kill();

    rig.lose(lastFile());

    assertStartIsRefused();
  }

  @Test
  void theWatermarkOutlivesAPowerCutOnceItsBackgroundFsyncHasRun() {
    for (int trial = 0; trial < 10; trial++) {
      rig.fill(List.of(SEGMENT), 3, 100);
      long acknowledged = rig.segments().journalUnits();
      rig.world.runFor(BACKGROUND_FSYNC);

      rig.machine.cutPower();

      assertThat(FlushWatermarkFile.read(rig.machine.disk())).isEqualTo(acknowledged);
      rig.start();
    }
  }

  @Test
  void aPowerCutAtAnyMomentOfAWriteIsNotTakenForDamage() {
    for (int micros = 0; micros < 3_000; micros += 50) {
      rig.flush();
      rig.append(SEGMENT, 2_000);
      rig.world.runFor(Duration.ofNanos(micros * 1_000L));

      rig.cutPowerAndRestart();
    }

    assertThat(rig.segments().end(SEGMENT)).as("some writes were torn").isBetween(1L, 59L);
  }

  @Test
  void aTornWatermarkAccusesNothing() {
    rig.fill(List.of(SEGMENT), 2, 100);
    rig.machine.kill();

    rig.flipBit(FlushWatermarkFile.FILE, 1);

    assertThat(rig.start().segments().end(SEGMENT)).isEqualTo(2);
  }

  private String lastFile() {
    return rig.files(FileKind.JOURNAL).getLast();
  }

  private void assertStartIsRefused() {
    assertThatThrownBy(rig::start)
        .cause()
        .isInstanceOf(DamageException.class)
        .hasMessageContaining("has lost writes that were flushed");
  }
}
