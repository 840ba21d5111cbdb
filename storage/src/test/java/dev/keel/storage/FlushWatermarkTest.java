package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.simulator.Drive;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.FlushWatermarkFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushWatermarkTest {
  private static final SegmentId SEGMENT = segment(1, 1);

  private final StorageFixture fixture = new StorageFixture(1).start();
  private final Drive drive = fixture.machine.drive();

  @Test
  void aJournalThatIsTruncatedAtAnyByteOfItsLastAcknowledgedWriteRefusesTheStart() {
    fixture.fill(List.of(SEGMENT), 2, 100);
    long before = drive.filledBytesOf(lastFile());
    fixture.fill(List.of(SEGMENT), 1, 10);

    for (long length = drive.filledBytesOf(lastFile()) - 1; length >= before; length--) {
      fixture.machine.kill();
      drive.truncate(lastFile(), length);
      assertStartIsRefused();
    }
  }

  @Test
  void aJournalWhoseTailIsZeroedRefusesTheStart() {
    fixture.fill(List.of(SEGMENT), 3, 100);
    fixture.machine.kill();

    drive.zeroTail(lastFile(), drive.filledBytesOf(lastFile()) - 1);

    assertStartIsRefused();
  }

  @Test
  void aJournalWhoseLastFileIsMissingRefusesTheStart() {
    fixture.fill(List.of(SEGMENT), 3, 100);
    fixture.machine.kill();

    fixture.lose(lastFile());

    assertStartIsRefused();
  }

  @Test
  void theWatermarkOutlivesAPowerCutRightAfterAnAcknowledgment() {
    for (int trial = 0; trial < 10; trial++) {
      fixture.fill(List.of(SEGMENT), 3, 100);
      long acknowledged = fixture.segments().journalUnits();

      fixture.machine.cutPower();

      assertThat(FlushWatermarkFile.read(fixture.machine.disk())).isEqualTo(acknowledged);
      fixture.start();
    }
  }

  @Test
  void aPowerCutAtAnyMomentOfAWriteIsNotTakenForDamage() {
    for (int micros = 0; micros < 6_000; micros += 50) {
      fixture.flush();
      fixture.append(SEGMENT, 2_000);
      fixture.world.runFor(Duration.ofNanos(micros * 1_000L));

      fixture.cutPowerAndRestart();
    }

    assertThat(fixture.segments().end(SEGMENT)).as("some writes were torn").isBetween(1L, 119L);
  }

  @Test
  void aTornWatermarkIsNotTakenForDamage() {
    fixture.fill(List.of(SEGMENT), 2, 100);
    fixture.machine.kill();

    breakLastWatermark();

    assertThat(fixture.start().segments().end(SEGMENT)).isEqualTo(2);
  }

  @Test
  void aBrokenWatermarkDoesNotHideThatItsGroupIsLost() {
    fixture.fill(List.of(SEGMENT), 2, 100);
    long before = drive.filledBytesOf(lastFile());
    fixture.fill(List.of(SEGMENT), 1, 10);
    fixture.machine.kill();

    breakLastWatermark();
    drive.truncate(lastFile(), before);

    assertThatThrownBy(fixture::start).cause().isInstanceOf(DamageException.class);
  }

  @Test
  void aMissingWatermarkBesideAJournalIsDamage() {
    fixture.fill(List.of(SEGMENT), 2, 100);
    fixture.machine.kill();

    fixture.lose(FlushWatermarkFile.FILE);

    assertThatThrownBy(fixture::start).cause().isInstanceOf(DamageException.class);
  }

  private void breakLastWatermark() {
    Disk disk = fixture.machine.disk();
    ByteBuffer file = disk.readAll(FlushWatermarkFile.FILE).orElseThrow().buffer();
    int slot = file.getLong(0) == FlushWatermarkFile.read(disk) ? 0 : 4096;
    fixture.flipBit(FlushWatermarkFile.FILE, slot + 1);
  }

  private String lastFile() {
    return fixture.files(FileKind.JOURNAL).getLast();
  }

  private void assertStartIsRefused() {
    assertThatThrownBy(fixture::start)
        .cause()
        .isInstanceOf(DamageException.class)
        .hasMessageContaining("has lost writes that were flushed");
  }
}
