package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.runtime.ForwardingFile;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.FlushWatermarkFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JournalTest {
  private static final SegmentId SEGMENT = segment(1, 1);
  private static final VnodeId GROUP = new VnodeId(1);

  private final StorageFixture fixture = new StorageFixture(1).start();

  @Test
  void waitingWithNothingOutstandingWritesNothing() {
    fixture.segments().fence(SEGMENT);
    fixture.idle();
    String journal = fixture.files(FileKind.JOURNAL).getLast();
    Bytes before = fixture.contents(journal);

    fixture.segments().fence(SEGMENT);
    fixture.flush();

    assertThat(fixture.contents(journal)).isEqualTo(before);
  }

  @Test
  void aGroupOfMoreThanAPageSharesNoPageWithTheNext() {
    List<Long> offsets = new ArrayList<>();
    StorageFixture usual =
        new StorageFixture(1, StorageSettings.DEFAULT)
            .through(disk -> notingJournalWrites(disk, offsets))
            .start();
    List<SegmentId> many = LongStream.range(0, 20).mapToObj(number -> segment(1, number)).toList();
    List<Batch> batches = new ArrayList<>(usual.fill(many, 1, 300));
    offsets.clear();

    batches.addAll(usual.fill(many, 10, 300));

    assertThat(offsets).hasSize(10).allMatch(offset -> offset % 4_096 == 0);
    usual.cutPowerAndRestart();
    assertThat(usual.readOn(many.getFirst(), 0)).isEqualTo(batches);
  }

  private static Disk notingJournalWrites(Disk disk, List<Long> offsets) {
    return new ForwardingDisk(disk) {
      @Override
      public DiskFile openUncached(String name) {
        return new ForwardingFile(super.openUncached(name)) {
          @Override
          public void write(long offset, ByteBuffer from) {
            if (FileKind.JOURNAL.owns(name)) {
              offsets.add(offset);
            }
            super.write(offset, from);
          }
        };
      }
    };
  }

  @Test
  void anOldRaftLogKeepsTheJournalLongUntilItsOwnerReplacesIt() {
    List<Bytes> snapshot = List.of(Bytes.utf8("snapshot"));
    fixture.raftLogs().append(GROUP, Bytes.utf8("entry"));
    fixture.fill(List.of(SEGMENT), 400, 1_000);
    assertThat(fixture.files(FileKind.JOURNAL)).hasSizeGreaterThan(15);

    fixture.raftLogs().onRewriteRequested(group -> fixture.raftLogs().replace(group, snapshot));
    fixture.idle();

    assertThat(fixture.files(FileKind.JOURNAL)).hasSizeLessThanOrEqualTo(2);
    fixture.cutPowerAndRestart();
    assertThat(fixture.raftLogs().takeRecovered()).isEqualTo(Map.of(GROUP, snapshot));
  }

  @Test
  void aWholeUnitBehindATornOneNeverComesBack() {
    fixture.flush();
    Bytes watermark = fixture.contents(FlushWatermarkFile.FILE);
    // These two arrive while the journal is busy making its first file, and so share a flush.
    Batch torn = fixture.append(SEGMENT, 100);
    fixture.world.runFor(Duration.ofNanos(200_000));
    fixture.raftLogs().append(GROUP, Bytes.utf8("behind the tear"));
    fixture.flush();
    fixture.machine.cutPower();
    // A group that is torn never reaches the watermark.
    fixture.putBack(FlushWatermarkFile.FILE, watermark);
    fixture.flipBitOf(torn.records(), FileKind.JOURNAL);

    fixture.start();
    assertThat(fixture.segments().end(SEGMENT)).isZero();
    assertThat(fixture.raftLogs().takeRecovered()).isEmpty();
    Batch sameSize = fixture.append(SEGMENT, 100);
    fixture.flush();
    fixture.cutPowerAndRestart();

    assertThat(fixture.readOn(SEGMENT, 0)).containsExactly(sameSize);
    assertThat(fixture.raftLogs().takeRecovered()).isEmpty();
  }

  @Test
  void damageBeforeALaterFlushRefusesTheStart() {
    Batch first = fixture.fill(List.of(SEGMENT), 2, 100).getFirst();
    fixture.machine.cutPower();

    assertStartIsRefusedOver(fixture.flipBitOf(first.records(), FileKind.JOURNAL));
  }

  @Test
  void damageInTheLastWriteOfAnIdleBrokerRefusesTheStart() {
    Bytes vote = Bytes.utf8("a vote");
    fixture.raftLogs().append(GROUP, vote);
    fixture.idle();
    fixture.machine.cutPower();

    assertStartIsRefusedOver(fixture.flipBitOf(vote, FileKind.JOURNAL));
  }

  @Test
  void damageAtTheEndOfAnEarlierFileRefusesTheStart() {
    Batch last = fixture.fill(List.of(SEGMENT), 1, 100).getFirst();
    fixture.cutPowerAndRestart();
    fixture.fill(List.of(SEGMENT), 1, 100);
    fixture.machine.cutPower();

    assertStartIsRefusedOver(fixture.flipBitOf(last.records(), FileKind.JOURNAL));
  }

  @Test
  void aDamagedCheckpointRefusesTheStart() {
    fixture.segments().fence(SEGMENT);
    fixture.idle();
    fixture.machine.cutPower();
    String checkpoint = fixture.files(FileKind.CHECKPOINT).getFirst();
    fixture.flipBit(checkpoint, 60);

    assertStartIsRefusedOver(checkpoint);
  }

  @Test
  void aCheckpointTruncatedAtAnyByteRefusesTheStart() {
    fixture.segments().fence(SEGMENT);
    fixture.idle();
    String checkpoint = fixture.files(FileKind.CHECKPOINT).getFirst();

    for (int length = 60; length >= 0; length--) {
      fixture.machine.cutPower();
      try (DiskFile file = fixture.machine.disk().open(checkpoint)) {
        file.truncate(length);
        file.flush();
      }
      assertStartIsRefusedOver(checkpoint);
    }
  }

  @Test
  void aLostCheckpointRefusesTheStartAndDeletesNothing() {
    fixture.fill(List.of(SEGMENT), 100, 1_000);
    fixture.idle();
    fixture.machine.cutPower();
    fixture.machine.disk().delete(fixture.files(FileKind.CHECKPOINT).getFirst());
    List<String> files = fixture.machine.disk().list();

    assertThatThrownBy(fixture::start).hasCauseInstanceOf(DamageException.class);
    assertThat(fixture.machine.disk().list()).isEqualTo(files);
  }

  @Test
  void whatARestartShowsAfterAFailedFlushOutlivesAPowerCut() {
    fixture.machine.onCrash(failedFlush -> {});
    for (int trial = 0; trial < 20; trial++) {
      fixture.idle();
      fixture.machine.drive().failNextFlush();
      fixture.append(SEGMENT, 2_000);
      fixture.world.runUntil(() -> !fixture.machine.isRunning());
      long shown = fixture.start().segments().end(SEGMENT);

      fixture.cutPowerAndRestart();

      assertThat(fixture.segments().end(SEGMENT)).isEqualTo(shown);
    }
  }

  @Test
  void filesThatAreNotStoragesAreLeftAlone() {
    fixture.machine.disk().replace("identity", Bytes.utf8("mine"));
    fixture.cutPowerAndRestart();

    assertThat(fixture.contents("identity").toUtf8()).isEqualTo("mine");
  }

  private void assertStartIsRefusedOver(String file) {
    assertThatThrownBy(fixture::start)
        .cause()
        .isInstanceOf(DamageException.class)
        .hasMessageStartingWith("The file " + file + " in the data directory ");
  }
}
