package dev.keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.simulator.Drive;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random traffic, cut by kills and power cuts at random moments. Each recovery must find, for each
 * loop, a whole number of its first turns, among them all that were reported flushed or recovered.
 */
class CrashTest {
  private static final int LIVES = 15;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("keel.seeds", 100));
  }

  static LongStream someSeeds() {
    return seeds().filter(seed -> seed % 5 == 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Reaches(inSomeCase = Mark.REPLAY_MEETS_A_TORN_UNIT)
  void whatWasFlushedSurvivesAndTheRestIsAPrefixOfWholeTurns(long seed) {
    var fixture = new StorageFixture(seed);
    liveAndCrash(fixture, new SegmentWorkload(fixture, 100), () -> {});
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Reaches(inSomeCase = Mark.REPLAY_MEETS_A_TORN_UNIT)
  void theSameHoldsWhileOthersFillTheDevice(long seed) {
    var fixture = new StorageFixture(seed).reserving();
    liveAndCrash(fixture, new SegmentWorkload(fixture, 100), () -> othersFillTheDevice(fixture));
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  @Reaches(inSomeCase = Mark.REPLAY_MEETS_A_TORN_UNIT)
  void theSameHoldsForAFirehoseWhoseBatchesStayInTheJournalsFiles(long seed) {
    var fixture = new StorageFixture(seed).reserving();
    liveAndCrash(
        fixture,
        new SegmentWorkload(fixture, 3),
        seed % 2 == 0 ? () -> {} : () -> othersFillTheDevice(fixture));
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  @Reaches(inSomeCase = Mark.REPLAY_MEETS_A_TORN_UNIT)
  void theSameHoldsWhenWritesAreWidenedToWholeBlocks(long seed) {
    var fixture = new StorageFixture(seed).reserving().through(PaddingDisk::new);
    var traffic = new SegmentWorkload(fixture, seed % 3 == 0 ? 100 : 3);
    liveAndCrash(fixture, traffic, seed % 2 == 0 ? () -> {} : () -> othersFillTheDevice(fixture));
  }

  private static void othersFillTheDevice(StorageFixture fixture) {
    Drive drive = fixture.machine.drive();
    RandomGenerator random = fixture.world.random();
    if (random.nextInt(20) == 0) {
      drive.limitTo(Math.max(0, drive.usedBytes() + random.nextLong(-300_000, 100_000)));
    }
  }

  private static void liveAndCrash(
      StorageFixture fixture, SegmentWorkload segments, Runnable betweenTurns) {
    var raftLogs = new RaftLogWorkload(fixture);
    RandomGenerator random = fixture.world.random();

    for (int life = 0; life < LIVES; life++) {
      fixture.start();
      segments.checkRecovered();
      raftLogs.checkRecovered();
      if (random.nextInt(4) == 0) {
        segments.checkAllRecords();
      }
      for (int turns = random.nextInt(4) == 0 ? 0 : random.nextInt(300); turns > 0; turns--) {
        if (random.nextInt(3) == 0) {
          fixture.control().execute(raftLogs::turn);
        } else {
          fixture.data().execute(segments::turn);
        }
        betweenTurns.run();
        runAWhile(fixture, random.nextInt(100) == 0 ? 3_000_000 : 2_000);
      }
      if (random.nextInt(4) == 0) {
        fixture.world.runUntil(segments::isAnswered);
      }
      crash(fixture);
      while (random.nextBoolean()) {
        fixture.boot();
        runAWhile(fixture, 12_000);
        crash(fixture);
      }
    }

    fixture.start();
    segments.checkRecovered();
    raftLogs.checkRecovered();
    fixture.idle();
    segments.checkAllRecords();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRecoveryDeletesNothingOnTheWordOfACheckpointThatMayYetBeLost(long seed) {
    var fixture = new StorageFixture(seed).start();
    Disk disk = fixture.machine.disk();
    SegmentId segment = StorageFixture.segment(1, 1);
    List<Batch> batches = fixture.fill(List.of(segment), 3, 100);
    fixture.cutPowerAndRestart();
    String journal = fixture.files(FileKind.JOURNAL).getFirst();
    Bytes contents = fixture.contents(journal);
    fixture.idle();
    fixture.machine.kill();
    // Go back to just after the checkpoint took its name, and before that was flushed.
    disk.rename(FileKind.CHECKPOINT.fileName(0), FileKind.CHECKPOINT.temporaryName(0));
    disk.replace(journal, contents);
    disk.rename(FileKind.CHECKPOINT.temporaryName(0), FileKind.CHECKPOINT.fileName(0));

    fixture.boot();
    runAWhile(fixture, 5_000);
    fixture.cutPowerAndRestart();

    assertThat(fixture.readOn(segment, 0)).isEqualTo(batches);
  }

  private static void runAWhile(StorageFixture fixture, long mostMicros) {
    fixture.world.runFor(Duration.ofNanos(fixture.world.random().nextLong(mostMicros * 1_000)));
  }

  private static void crash(StorageFixture fixture) {
    if (fixture.world.random().nextBoolean()) {
      fixture.machine.kill();
    } else {
      fixture.machine.cutPower();
    }
  }
}
