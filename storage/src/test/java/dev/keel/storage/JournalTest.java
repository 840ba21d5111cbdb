package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.FlushWatermarkFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JournalTest {
  private static final SegmentId SEGMENT = segment(1, 1);
  private static final VnodeId LEDGER = new VnodeId(1);

  private final StorageFixture rig = new StorageFixture(1).start();

  @Test
  void waitingWithNothingOutstandingWritesNothing() {
    rig.segments().fence(SEGMENT);
    rig.idle();
    String journal = rig.files(FileKind.JOURNAL).getLast();
    Bytes before = rig.contents(journal);

    rig.segments().fence(SEGMENT);
    rig.flush();

    assertThat(rig.contents(journal)).isEqualTo(before);
  }

  @Test
  void anOldLedgerKeepsTheJournalLongUntilItsOwnerReplacesIt() {
    List<Bytes> snapshot = List.of(Bytes.utf8("snapshot"));
    rig.raftLogs().append(LEDGER, Bytes.utf8("entry"));
    rig.fill(List.of(SEGMENT), 400, 1_000);
    assertThat(rig.files(FileKind.JOURNAL)).hasSizeGreaterThan(15);

    rig.raftLogs().onRewriteRequested(ledger -> rig.raftLogs().replace(ledger, snapshot));
    rig.idle();

    assertThat(rig.files(FileKind.JOURNAL)).hasSizeLessThanOrEqualTo(2);
    rig.cutPowerAndRestart();
    assertThat(rig.raftLogs().takeRecovered()).isEqualTo(Map.of(LEDGER, snapshot));
  }

  @Test
  void aWholeUnitBehindATornOneNeverComesBack() {
    rig.flush();
    // These two arrive while the journal is busy making its first file, and so share a flush.
    Batch torn = rig.append(SEGMENT, 100);
    rig.world.runFor(Duration.ofNanos(200_000));
    rig.raftLogs().append(LEDGER, Bytes.utf8("behind the tear"));
    rig.flush();
    rig.machine.cutPower();
    // A group that is torn never reaches the watermark.
    rig.lose(FlushWatermarkFile.FILE);
    rig.flipBitOf(torn.records(), FileKind.JOURNAL);

    rig.start();
    assertThat(rig.segments().end(SEGMENT)).isZero();
    assertThat(rig.raftLogs().takeRecovered()).isEmpty();
    Batch sameSize = rig.append(SEGMENT, 100);
    rig.flush();
    rig.cutPowerAndRestart();

    assertThat(rig.readOn(SEGMENT, 0)).containsExactly(sameSize);
    assertThat(rig.raftLogs().takeRecovered()).isEmpty();
  }

  @Test
  void damageBeforeALaterFlushRefusesTheStart() {
    Batch first = rig.fill(List.of(SEGMENT), 2, 100).getFirst();
    rig.machine.cutPower();

    assertStartIsRefusedOver(rig.flipBitOf(first.records(), FileKind.JOURNAL));
  }

  @Test
  void damageInTheLastWriteOfAnIdleBrokerRefusesTheStart() {
    Bytes vote = Bytes.utf8("a vote");
    rig.raftLogs().append(LEDGER, vote);
    rig.idle();
    rig.machine.cutPower();

    assertStartIsRefusedOver(rig.flipBitOf(vote, FileKind.JOURNAL));
  }

  @Test
  void damageAtTheEndOfAnEarlierFileRefusesTheStart() {
    Batch last = rig.fill(List.of(SEGMENT), 1, 100).getFirst();
    rig.cutPowerAndRestart();
    rig.fill(List.of(SEGMENT), 1, 100);
    rig.machine.cutPower();

    assertStartIsRefusedOver(rig.flipBitOf(last.records(), FileKind.JOURNAL));
  }

  @Test
  void aDamagedCheckpointRefusesTheStart() {
    rig.segments().fence(SEGMENT);
    rig.idle();
    rig.machine.cutPower();
    String checkpoint = rig.files(FileKind.CHECKPOINT).getFirst();
    rig.flipBit(checkpoint, 60);

    assertStartIsRefusedOver(checkpoint);
  }

  @Test
  void soDoesOneThatIsCutShortAtAnyByte() {
    rig.segments().fence(SEGMENT);
    rig.idle();
    String checkpoint = rig.files(FileKind.CHECKPOINT).getFirst();

    for (int length = 60; length >= 0; length--) {
      rig.machine.cutPower();
      try (DiskFile file = rig.machine.disk().open(checkpoint)) {
        file.truncate(length);
        file.flush();
      }
      assertStartIsRefusedOver(checkpoint);
    }
  }

  @Test
  void aLostCheckpointRefusesTheStartAndDeletesNothing() {
    rig.fill(List.of(SEGMENT), 100, 1_000);
    rig.idle();
    rig.machine.cutPower();
    rig.machine.disk().delete(rig.files(FileKind.CHECKPOINT).getFirst());
    List<String> files = rig.machine.disk().list();

    assertThatThrownBy(rig::start).hasCauseInstanceOf(DamageException.class);
    assertThat(rig.machine.disk().list()).isEqualTo(files);
  }

  @Test
  void whatARestartShowsAfterAFailedFlushOutlivesAPowerCut() {
    rig.machine.onCrash(failedFlush -> {});
    for (int trial = 0; trial < 20; trial++) {
      rig.idle();
      rig.machine.drive().failNextFlush();
      rig.append(SEGMENT, 2_000);
      rig.world.runUntil(() -> !rig.machine.isRunning());
      long shown = rig.start().segments().end(SEGMENT);

      rig.cutPowerAndRestart();

      assertThat(rig.segments().end(SEGMENT)).isEqualTo(shown);
    }
  }

  @Test
  void filesThatAreNotStoragesAreLeftAlone() {
    rig.machine.disk().replace("identity", Bytes.utf8("mine"));
    rig.cutPowerAndRestart();

    assertThat(rig.contents("identity").toUtf8()).isEqualTo("mine");
  }

  private void assertStartIsRefusedOver(String file) {
    assertThatThrownBy(rig::start)
        .cause()
        .isInstanceOf(DamageException.class)
        .hasMessageStartingWith("The file " + file + " in the data directory ");
  }
}
