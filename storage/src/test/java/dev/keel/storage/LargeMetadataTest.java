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
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Full disks whose ledgers, or whose checkpoint, are several times the size of the headroom. */
class LargeMetadataTest {
  private static final int VNODES = 64;
  private static final int SNAPSHOT_BYTES = 32 << 10;
  private static final int BULK_BYTES = 4 << 20;
  private static final SegmentId BULK = segment(1, 1);

  private final StorageFixture rig = StorageFixture.unscrubbed(1).reserving().start();
  private final Drive drive = rig.machine.drive();
  private int asked;

  @Test
  void recordsStopWhileThereIsRoomToWriteEveryLedgerAgain() {
    drive.limitTo(12 << 20);
    takeSnapshots();

    while (!rig.segments().isFull()) {
      rig.fill(List.of(BULK), 1, 10_000);
    }

    assertThat((12 << 20) - drive.usedBytes() + drive.sizeOf("reserve"))
        .isGreaterThan(VNODES * SNAPSHOT_BYTES);
    commit(1_000);
    assertADeletionFreesSpace();
  }

  @Test
  void theReserveHoldsThatRoomAgainstOtherUsersOfTheDevice() {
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
      rig.flush();
    }

    assertADeletionFreesSpace();
  }

  @Test
  void ledgersAreRewrittenInLessRoomThanTheyTake() {
    fillUp();
    rig.machine.cutPower();
    drive.truncate("reserve", VNODES * SNAPSHOT_BYTES / 4);
    rig.fillToTheLastByte();
    restart();

    commit(300);

    assertADeletionFreesSpace();
  }

  @Test
  void restartsWhileTheLedgersAreBeingRewrittenUseUpNoRoom() {
    fillUp();

    for (int life = 0; life < 20; life++) {
      int before = asked;
      while (asked < before + VNODES / 2) {
        rig.raftLogs().append(new VnodeId(0), rig.randomBytes(10_000));
        rig.flush();
      }
      rig.machine.kill();
      restart();
    }

    assertADeletionFreesSpace();
  }

  @Test
  void noJournalFileTakesInManyLedgers() {
    for (int vnode = 0; vnode < VNODES; vnode++) {
      snapshot(new VnodeId(vnode));
      rig.flush();
    }

    assertThat(rig.files(FileKind.JOURNAL))
        .allMatch(file -> drive.sizeOf(file) < 2 * SNAPSHOT_BYTES);
  }

  @Test
  void aSnapshotTwiceAsLargeAsItsLogStillFits() {
    rig.fill(List.of(BULK), BULK_BYTES / 10_000, 10_000);
    rig.raftLogs().append(new VnodeId(0), rig.randomBytes(1 << 20));
    rig.idle();
    rig.fillToTheLastByte();
    List<Bytes> snapshot = List.of(rig.randomBytes(2 << 20));
    rig.raftLogs().onRewriteRequested(vnode -> rig.raftLogs().replace(vnode, snapshot));

    for (int i = 0; i < 3; i++) {
      rig.raftLogs().replace(new VnodeId(0), snapshot);
      rig.idle();
    }

    assertADeletionFreesSpace();
  }

  @Test
  void ledgersLongerThanTheJournalAreNotRewrittenWithoutEnd() {
    takeSnapshots();

    commit(100);

    assertThat(asked).isZero();
  }

  @Test
  void aCheckpointLargerThanTheHeadroomCanStillBeWritten() {
    rig.fill(List.of(BULK), BULK_BYTES / 10_000, 10_000);
    for (int number = 0; number < 20_000; number++) {
      rig.segments().fence(segment(2, number));
    }
    rig.idle();
    rig.cutPowerAndRestart();
    rig.idle();
    rig.fillToTheLastByte();

    assertADeletionFreesSpace();
  }

  private void fillUp() {
    rig.fill(List.of(BULK), BULK_BYTES / 10_000, 10_000);
    takeSnapshots();
    rig.idle();
    rig.fillToTheLastByte();
  }

  private void takeSnapshots() {
    answerRequests();
    for (int vnode = 0; vnode < VNODES; vnode++) {
      snapshot(new VnodeId(vnode));
      rig.flush();
      rig.world.runFor(ofMillis(100));
    }
  }

  private void restart() {
    rig.start();
    answerRequests();
  }

  private void answerRequests() {
    rig.raftLogs()
        .onRewriteRequested(
            vnode -> {
              asked++;
              snapshot(vnode);
            });
  }

  private void snapshot(VnodeId vnode) {
    rig.raftLogs().replace(vnode, List.of(rig.randomBytes(SNAPSHOT_BYTES)));
  }

  private void commit(int entries) {
    for (int i = 0; i < entries; i++) {
      rig.raftLogs().append(new VnodeId(i % VNODES), rig.randomBytes(5_000));
      rig.world.runFor(ofMillis(100));
    }
  }

  private void assertADeletionFreesSpace() {
    var flushed = new AtomicBoolean();
    rig.segments().delete(BULK);
    rig.segments().afterFlush(() -> flushed.set(true));
    for (int second = 0; second < 60 && !rig.files(FileKind.SORTED).isEmpty(); second++) {
      rig.world.runFor(ofSeconds(1));
    }

    assertThat(flushed).isTrue();
    assertThat(rig.files(FileKind.SORTED)).isEmpty();
  }
}
