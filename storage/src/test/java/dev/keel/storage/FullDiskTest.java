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
  private static final long FIXED_RESERVE_BYTES = StorageSettings.TINY.headroomBytes() / 2;
  private static final SegmentId FIRST = segment(1, 0);
  private static final List<SegmentId> FIVE =
      LongStream.range(0, 5).mapToObj(topic -> segment(topic + 1, 0)).toList();

  private final StorageFixture fixture = new StorageFixture(1).reserving().start();
  private final Drive drive = fixture.machine.drive();
  private Bytes lastRecord = Bytes.EMPTY;

  @Test
  void recordsAreRefusedWhileThereIsStillHeadroom() {
    fillUp();

    assertThat(CAPACITY - drive.usedBytes()).isBetween(128L << 10, 512L << 10);
    assertThat(fixture.segments().hasHeadroomFor(10_000)).isTrue();
    assertThat(fixture.segments().hasHeadroomFor(CAPACITY - drive.usedBytes())).isFalse();
  }

  @Test
  void aBurstCountsBeforeItReachesTheDisk() {
    drive.limitTo(CAPACITY);
    fixture.idle();

    fixture.append(FIRST, 800_000);

    assertThat(fixture.segments().isFull()).isTrue();
  }

  @Test
  void aFullDiskTakesRecordsAgainOnlyOnceItHasGainedAMargin() {
    fixture.idle();
    long free = StorageSettings.TINY.headroomBytes();
    List<Boolean> full = new ArrayList<>();

    for (long percent : List.of(105L, 80L, 105L, 130L)) {
      drive.limitTo(drive.usedBytes() + free * percent / 100);
      fixture.idle();
      full.add(fixture.segments().isFull());
    }

    assertThat(full).containsExactly(false, true, true, false);
  }

  @Test
  void deletingAFifthOfEveryFileMakesSpace() {
    List<Batch> kept = fillUp();

    fixture.segments().delete(FIVE.getLast());
    fixture.idle();

    assertThat(fixture.segments().isFull()).isFalse();
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(kept);
  }

  @Test
  void soDoesDeletingAFiftieth() {
    List<SegmentId> fifty =
        LongStream.range(0, 50).mapToObj(topic -> segment(topic + 1, 0)).toList();
    fixture.fill(fifty, 20, 1_000);
    takeAllThatTheReserveCanSpare();
    long before = sortedBytes();

    fixture.segments().delete(fifty.getLast());
    fixture.idle();

    assertThat(before - sortedBytes()).isGreaterThan(before / 100);
  }

  /** On a large disk the old files take hours, and retention keeps adding to their dead bytes. */
  @Test
  void oldFilesWithLittleToFreeDoNotHoldUpALargeDeletion() {
    List<SegmentId> fifty =
        LongStream.range(0, 50).mapToObj(topic -> segment(topic + 11, 0)).toList();
    fixture.fill(fifty, 40, 1_000);
    fixture.idle();
    List<String> old = fixture.files(FileKind.SORTED);
    fixture.fill(FIVE.subList(0, 2), 200, 1_000);
    takeAllThatTheReserveCanSpare();
    long before = sortedBytes();

    fixture.segments().delete(fifty.getLast());
    fixture.segments().delete(FIRST);
    fixture.world.runUntil(() -> before - sortedBytes() > 100_000);

    assertThat(fixture.files(FileKind.SORTED)).containsAll(old.subList(0, old.size() / 2));
  }

  @Test
  void aFileLargerThanTheFixedReserveIsRewrittenThoughSomethingElseFilledTheDevice() {
    fixture.fill(FIVE, 1, 200_000);
    takeAllThatTheReserveCanSpare();
    long before = sortedBytes();

    fixture.segments().delete(FIRST);
    fixture.idle();

    assertThat(before - sortedBytes()).isGreaterThanOrEqualTo(200_000);
  }

  @Test
  void onADeviceFilledToTheLastByteRaftGoesOnAndDeletionsFreeSpace() {
    List<Batch> kept = fixture.fill(FIVE, 600, 500);
    fixture.fillToTheLastByte();

    writeRaftLog(2_000);
    assertThat(fixture.segments().isFull()).isTrue();
    FIVE.subList(1, 5).forEach(fixture.segments()::delete);
    fixture.idle();

    assertThat(fixture.segments().isFull()).isFalse();
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(kept);
  }

  @Test
  void aNewBrokersRaftGoesOnInTheCoreOfTheReserve() {
    fixture.idle();
    fixture.fillToTheLastByte();

    writeRaftLog(2_000);

    fixture.cutPowerAndRestart();
    assertThat(fixture.raftLogs().takeRecovered().get(VnodeId.ROOT)).endsWith(lastRecord);
  }

  @Test
  void itStartsAgainAndAgainOnADeviceThatIsKeptFull() {
    List<Batch> batches = fixture.fill(List.of(FIRST), 200, 500);
    fixture.idle();

    for (int life = 0; life < 20; life++) {
      fixture.machine.cutPower();
      fixture.fillToTheLastByte();
      fixture.start();
      fixture.segments().fence(segment(9, life));
      fixture.flush();
    }

    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void withEvenTheReserveSpentWritesWaitAndThenGoThrough() {
    List<Batch> batches = new ArrayList<>(fixture.fill(List.of(FIRST), 20, 500));
    var flushed = new AtomicBoolean();
    fixture.fillToTheLastByte();

    batches.add(fixture.append(FIRST, 200_000));
    fixture.segments().afterFlush(() -> flushed.set(true));
    fixture.idle();
    assertThat(flushed).isFalse();
    assertThat(fixture.segments().flushDelay()).isGreaterThan(Duration.ofSeconds(5));
    assertThat(fixture.machine.disk().readAll("reserve").orElseThrow().length())
        .as("what the journal leaves for the files that a start writes")
        .isGreaterThanOrEqualTo(8 << 10);

    drive.removeLimit();
    fixture.idle();
    assertThat(flushed).isTrue();
    assertThat(fixture.segments().isFull()).isFalse();
    assertThat(fixture.segments().flushDelay()).isLessThan(Duration.ofMillis(100));
    fixture.cutPowerAndRestart();
    assertThat(fixture.readOn(FIRST, 0)).isEqualTo(batches);
  }

  @Test
  void aSortThatFoundNoSpaceIsMadeOnceThereIsSome() {
    fixture.fill(List.of(FIRST), 1, 500);
    drive.limitTo(0);
    fixture.idle();
    assertThat(fixture.files(FileKind.SORTED)).isEmpty();

    drive.removeLimit();
    fixture.idle();

    assertThat(fixture.files(FileKind.SORTED)).hasSize(1);
    assertThat(fixture.segments().isFull()).isFalse();
  }

  @Test
  void spaceIsKeptToRewriteTheLargestFile() {
    fixture.fill(FIVE, 1, 200_000);
    fixture.idle();

    drive.limitTo(drive.usedBytes() - drive.sizeOf("reserve") + FIXED_RESERVE_BYTES + 900_000);
    fixture.idle();

    assertThat(fixture.segments().isFull()).isTrue();
  }

  @Test
  void aDiskWithLittleSpaceMakesNoLargeFiles() {
    drive.limitTo(1 << 20);

    fixture.fill(LongStream.range(0, 40).mapToObj(number -> segment(1, number)).toList(), 50, 100);
    fixture.idle();

    assertThat(fixture.files(FileKind.SORTED)).allMatch(file -> drive.sizeOf(file) < 64 << 10);
  }

  @Test
  void aFileThatThereIsNoSpaceToRewriteDoesNotHoldUpOneThatFits() {
    fixture.fill(FIVE.subList(0, 2), 1, 600_000);
    fixture.fill(FIVE.subList(0, 2), 1, 10_000);
    fixture.cutPowerAndRestart();
    fixture.idle();
    List<String> files = fixture.files(FileKind.SORTED);
    // A deleted journal file that the power cut brought back would be space to spare.
    fixture.machine.disk().flushDirectory();
    fixture.machine.cutPower();
    drive.truncate("reserve", FIXED_RESERVE_BYTES);
    fixture.fillToTheLastByte();
    fixture.start();

    fixture.segments().delete(FIRST);
    fixture.idle();

    assertThat(fixture.files(FileKind.SORTED)).contains(files.get(0)).doesNotContain(files.get(1));
  }

  private void takeAllThatTheReserveCanSpare() {
    for (int i = 0; i < 3; i++) {
      fixture.idle();
      fixture.fillToTheLastByte();
    }
    fixture.idle();
    assertThat(fixture.segments().isFull()).isTrue();
  }

  private long sortedBytes() {
    return fixture.files(FileKind.SORTED).stream().mapToLong(drive::sizeOf).sum();
  }

  private List<Batch> fillUp() {
    drive.limitTo(CAPACITY);
    List<Batch> first = new ArrayList<>();
    do {
      while (!fixture.segments().isFull()) {
        first.addAll(fixture.fill(FIVE, 1, 500));
      }
      fixture.idle();
    } while (!fixture.segments().isFull());
    return first;
  }

  /** Writes far more than the disk has room for, as a Raft group does that takes snapshots. */
  private void writeRaftLog(int entries) {
    fixture
        .raftLogs()
        .onRewriteRequested(id -> fixture.raftLogs().replace(id, List.of(lastRecord)));
    for (int i = 0; i < entries; i++) {
      lastRecord = fixture.randomBytes(200);
      fixture.raftLogs().append(VnodeId.ROOT, lastRecord);
      fixture.flush();
      fixture.world.runFor(Duration.ofMillis(100));
    }
  }
}
