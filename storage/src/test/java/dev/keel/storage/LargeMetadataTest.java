package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.simulator.Drive;
import dev.keel.storage.format.FileKind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Full disks whose Raft logs, or whose checkpoint, are several times the size of the headroom. */
class LargeMetadataTest {
  private static final int VNODES = 64;
  private static final int SNAPSHOT_BYTES = 32 << 10;
  private static final int BULK_BYTES = 4 << 20;
  private static final SegmentId BULK = segment(1, 1);

  private final StorageFixture fixture = StorageFixture.unscrubbed(1).reserving().start();
  private final Drive drive = fixture.machine.drive();
  private int asked;

  @Test
  void recordsStopWhileThereIsSpaceToWriteEveryRaftLogAgain() {
    drive.limitTo(12 << 20);
    takeSnapshots();

    while (!fixture.segments().isFull()) {
      fixture.fill(List.of(BULK), 1, 10_000);
    }

    assertThat((12 << 20) - drive.usedBytes() + drive.sizeOf("reserve"))
        .isGreaterThan(VNODES * SNAPSHOT_BYTES);
    commit(1_000);
    assertADeletionFreesSpace();
  }

  @Test
  void theReserveHoldsThatSpaceAgainstOtherUsersOfTheDevice() {
    fillUp();

    for (int vnode = 0; vnode < VNODES; vnode++) {
      snapshot(new VnodeId(VNODES - 1 - vnode));
    }
    commit(1_000);

    assertADeletionFreesSpace();
  }

  @Test
  void snapshotsThatComeFasterThanTheTicksDoNotFillTheDisk() {
    fillUp();

    for (int i = 0; i < 1_000; i++) {
      snapshot(new VnodeId(VNODES - 1));
      fixture.flush();
    }

    assertADeletionFreesSpace();
  }

  @Test
  void raftLogsAreRewrittenInLessSpaceThanTheyTake() {
    fillUp();
    fixture.machine.cutPower();
    drive.truncate("reserve", VNODES * SNAPSHOT_BYTES / 4);
    fixture.fillToTheLastByte();
    restart();

    commit(300);

    assertADeletionFreesSpace();
  }

  @Test
  void restartsWhileTheRaftLogsAreBeingRewrittenUseUpNoSpace() {
    fillUp();

    for (int life = 0; life < 20; life++) {
      int before = asked;
      while (asked < before + VNODES / 2) {
        fixture.raftLogs().append(new VnodeId(0), fixture.randomBytes(10_000));
        fixture.flush();
      }
      fixture.machine.kill();
      restart();
    }

    assertADeletionFreesSpace();
  }

  @Test
  void noJournalFileTakesInManyRaftLogs() {
    for (int vnode = 0; vnode < VNODES; vnode++) {
      snapshot(new VnodeId(vnode));
      fixture.flush();
    }

    assertThat(fixture.files(FileKind.JOURNAL))
        .allMatch(file -> drive.sizeOf(file) < 2 * SNAPSHOT_BYTES);
  }

  @Test
  void aSnapshotTwiceAsLargeAsItsLogStillFits() {
    fixture.fill(List.of(BULK), BULK_BYTES / 10_000, 10_000);
    fixture.raftLogs().append(new VnodeId(0), fixture.randomBytes(1 << 20));
    fixture.idle();
    fixture.fillToTheLastByte();
    List<Bytes> snapshot = List.of(fixture.randomBytes(2 << 20));
    fixture.raftLogs().onRewriteRequested(vnode -> fixture.raftLogs().replace(vnode, snapshot));

    for (int i = 0; i < 3; i++) {
      fixture.raftLogs().replace(new VnodeId(0), snapshot);
      fixture.idle();
    }

    assertADeletionFreesSpace();
  }

  @Test
  void raftLogsLongerThanTheJournalAreNotRewrittenWithoutEnd() {
    takeSnapshots();

    commit(100);

    assertThat(asked).isZero();
  }

  @Test
  void chunksOutliveTheJournalFilesThatTheyWereWrittenTo() {
    answerRequests();
    VnodeId vnode = new VnodeId(0);
    Bytes kept = fixture.randomBytes(2_000);
    fixture.raftLogs().putChunk(vnode, 1, kept);
    fixture.raftLogs().putChunk(vnode, 2, fixture.randomBytes(2_000));
    fixture.raftLogs().deleteChunk(vnode, 2);

    fixture.fill(List.of(BULK), 5_000, 100);
    fixture.idle();
    fixture.cutPowerAndRestart();

    assertThat(FileKind.JOURNAL.numbers(fixture.machine.disk()).getFirst()).isGreaterThan(10);
    assertThat(fixture.raftLogs().chunksOf(vnode)).isEqualTo(Map.of(1L, kept));
    fixture.raftLogs().replace(vnode, List.of());
    fixture.flush();
    fixture.cutPowerAndRestart();
    assertThat(fixture.raftLogs().chunksOf(vnode)).isEmpty();
  }

  @Test
  void aCheckpointLargerThanTheHeadroomCanStillBeWritten() {
    fixture.fill(List.of(BULK), BULK_BYTES / 10_000, 10_000);
    for (int number = 0; number < 20_000; number++) {
      fixture.segments().fence(segment(2, number));
    }
    fixture.idle();
    fixture.cutPowerAndRestart();
    fixture.idle();
    fixture.fillToTheLastByte();

    assertADeletionFreesSpace();
  }

  private void fillUp() {
    fixture.fill(List.of(BULK), BULK_BYTES / 10_000, 10_000);
    takeSnapshots();
    fixture.idle();
    fixture.fillToTheLastByte();
  }

  private void takeSnapshots() {
    answerRequests();
    for (int vnode = 0; vnode < VNODES; vnode++) {
      snapshot(new VnodeId(vnode));
      fixture.flush();
      fixture.world.runFor(ofMillis(100));
    }
  }

  private void restart() {
    fixture.start();
    answerRequests();
  }

  private void answerRequests() {
    fixture
        .raftLogs()
        .onRewriteRequested(
            vnode -> {
              asked++;
              snapshot(vnode);
            });
  }

  private void snapshot(VnodeId vnode) {
    fixture.raftLogs().replace(vnode, List.of(fixture.randomBytes(SNAPSHOT_BYTES)));
  }

  private void commit(int entries) {
    for (int i = 0; i < entries; i++) {
      fixture.raftLogs().append(new VnodeId(i % VNODES), fixture.randomBytes(5_000));
      fixture.world.runFor(ofMillis(100));
    }
  }

  private void assertADeletionFreesSpace() {
    var flushed = new AtomicBoolean();
    fixture.segments().delete(BULK);
    fixture.segments().afterFlush(() -> flushed.set(true));
    for (int second = 0; second < 60 && !fixture.files(FileKind.SORTED).isEmpty(); second++) {
      fixture.world.runFor(ofSeconds(1));
    }

    assertThat(flushed).isTrue();
    assertThat(fixture.files(FileKind.SORTED)).isEmpty();
  }
}
