package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.simulator.Drive;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FullDiskTest {
  private static final long CAPACITY = 2 << 20;
  private static final SegmentId FIRST = segment(1, 0);
  private static final List<SegmentId> FIVE =
      LongStream.range(0, 5).mapToObj(topic -> segment(topic + 1, 0)).toList();

  private final StorageFixture rig = new StorageFixture(1).reserving().start();
  private final Drive drive = rig.machine.drive();
  private Bytes ledger = Bytes.EMPTY;

  @Test
  void recordsAreRefusedWhileThereIsStillHeadroom() {
    fillUp();

    assertThat(CAPACITY - drive.usedBytes()).isBetween(128L << 10, 512L << 10);
    assertThat(rig.segments().hasHeadroom()).isTrue();
  }

  @Test
  void aBurstCountsBeforeItReachesTheDisk() {
    drive.limitTo(CAPACITY);
    rig.idle();

    rig.append(FIRST, 800_000);

    assertThat(rig.segments().isFull()).isTrue();
  }

  @Test
  void aFullDiskTakesRecordsAgainOnlyOnceItHasGainedAMargin() {
    rig.idle();
    long free = StorageSettings.TINY.headroomBytes();
    List<Boolean> full = new ArrayList<>();

    for (long percent : List.of(105L, 80L, 105L, 130L)) {
      drive.limitTo(drive.usedBytes() + free * percent / 100);
      rig.idle();
      full.add(rig.segments().isFull());
    }

    assertThat(full).containsExactly(false, true, true, false);
  }

  @Test
  void deletingAFifthOfEveryFileMakesRoom() {
    List<Batch> kept = fillUp();

    rig.segments().delete(FIVE.getLast());
    rig.idle();

    assertThat(rig.segments().isFull()).isFalse();
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(kept);
  }

  @Test
  void onADeviceFilledToTheLastByteRaftGoesOnAndDeletionsFreeSpace() {
    List<Batch> kept = rig.fill(FIVE, 600, 500);
    rig.fillToTheLastByte();

    writeLedger(2_000);
    assertThat(rig.segments().isFull()).isTrue();
    FIVE.subList(1, 5).forEach(rig.segments()::delete);
    rig.idle();

    assertThat(rig.segments().isFull()).isFalse();
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(kept);
  }

  @Test
  void aNewBrokersRaftGoesOnInTheCoreOfTheReserve() {
    rig.idle();
    rig.fillToTheLastByte();

    writeLedger(2_000);

    rig.cutPowerAndRestart();
    assertThat(rig.raftLogs().takeRecovered().get(VnodeId.ROOT)).endsWith(ledger);
  }

  @Test
  void itStartsAgainAndAgainOnADeviceThatIsKeptFull() {
    List<Batch> batches = rig.fill(List.of(FIRST), 200, 500);
    rig.idle();

    for (int life = 0; life < 20; life++) {
      rig.machine.cutPower();
      rig.fillToTheLastByte();
      rig.start();
      rig.segments().fence(segment(9, life));
      rig.flush();
    }

    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void withEvenTheReserveSpentWritesWaitAndThenGoThrough() {
    List<Batch> batches = new ArrayList<>(rig.fill(List.of(FIRST), 20, 500));
    var flushed = new AtomicBoolean();
    rig.fillToTheLastByte();

    batches.add(rig.append(FIRST, 200_000));
    rig.segments().afterFlush(() -> flushed.set(true));
    rig.idle();
    assertThat(flushed).isFalse();
    assertThat(rig.segments().flushDelay()).isGreaterThan(Duration.ofSeconds(5));
    assertThat(rig.machine.disk().readAll("reserve").orElseThrow().length())
        .as("what the journal leaves for the files that a start writes")
        .isGreaterThanOrEqualTo(8 << 10);

    drive.removeLimit();
    rig.idle();
    assertThat(flushed).isTrue();
    assertThat(rig.segments().isFull()).isFalse();
    assertThat(rig.segments().flushDelay()).isLessThan(Duration.ofMillis(100));
    rig.cutPowerAndRestart();
    assertThat(rig.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void aSortThatFoundNoRoomIsMadeOnceThereIsSome() {
    rig.fill(List.of(FIRST), 1, 500);
    drive.limitTo(0);
    rig.idle();
    assertThat(rig.files(FileKind.SORTED)).isEmpty();

    drive.removeLimit();
    rig.idle();

    assertThat(rig.files(FileKind.SORTED)).hasSize(1);
    assertThat(rig.segments().isFull()).isFalse();
  }

  @Test
  void roomIsKeptToRewriteTheLargestFile() {
    rig.fill(FIVE, 1, 200_000);
    rig.idle();

    drive.limitTo(drive.usedBytes() + 900_000);
    rig.idle();

    assertThat(rig.segments().isFull()).isTrue();
  }

  @Test
  void aDiskWithLittleRoomMakesNoLargeFiles() {
    drive.limitTo(1 << 20);

    rig.fill(LongStream.range(0, 40).mapToObj(number -> segment(1, number)).toList(), 50, 100);
    rig.idle();

    assertThat(rig.files(FileKind.SORTED)).allMatch(file -> drive.sizeOf(file) < 64 << 10);
  }

  @Test
  void aFileThatThereIsNoRoomToRewriteDoesNotHoldUpOneThatFits() {
    rig.fill(FIVE.subList(0, 2), 1, 600_000);
    rig.fill(FIVE.subList(0, 2), 1, 10_000);
    rig.cutPowerAndRestart();
    rig.idle();
    List<String> files = rig.files(FileKind.SORTED);
    rig.fillToTheLastByte();

    rig.segments().delete(FIRST);
    rig.idle();

    assertThat(rig.files(FileKind.SORTED)).contains(files.get(0)).doesNotContain(files.get(1));
  }

  private List<Batch> fillUp() {
    drive.limitTo(CAPACITY);
    List<Batch> first = new ArrayList<>();
    do {
      while (!rig.segments().isFull()) {
        first.addAll(rig.fill(FIVE, 1, 500));
      }
      rig.idle();
    } while (!rig.segments().isFull());
    return first;
  }

  /** Writes far more than the disk has room for, as a Raft group does that takes snapshots. */
  private void writeLedger(int entries) {
    rig.raftLogs().onRewriteRequested(id -> rig.raftLogs().replace(id, List.of(ledger)));
    for (int i = 0; i < entries; i++) {
      ledger = rig.randomBytes(200);
      rig.raftLogs().append(VnodeId.ROOT, ledger);
      rig.flush();
      rig.world.runFor(Duration.ofMillis(100));
    }
  }
}
