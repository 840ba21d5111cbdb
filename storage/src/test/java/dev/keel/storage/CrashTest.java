package dev.keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.simulator.Drive;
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
  void whatWasFlushedSurvivesAndTheRestIsAPrefixOfWholeTurns(long seed) {
    var rig = new StorageFixture(seed);
    liveAndCrash(rig, new SegmentWorkload(rig, 100), () -> {});
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSameHoldsWhileOthersFillTheDevice(long seed) {
    var rig = new StorageFixture(seed).reserving();
    liveAndCrash(rig, new SegmentWorkload(rig, 100), () -> othersFillTheDevice(rig));
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void theSameHoldsForAFirehoseWhoseBatchesStayInTheJournalsFiles(long seed) {
    var rig = new StorageFixture(seed).reserving();
    liveAndCrash(
        rig,
        new SegmentWorkload(rig, 3),
        seed % 2 == 0 ? () -> {} : () -> othersFillTheDevice(rig));
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void theSameHoldsWhenWritesAreWidenedToWholeBlocks(long seed) {
    var rig = new StorageFixture(seed).reserving().through(PaddingDisk::new);
    var traffic = new SegmentWorkload(rig, seed % 3 == 0 ? 100 : 3);
    liveAndCrash(rig, traffic, seed % 2 == 0 ? () -> {} : () -> othersFillTheDevice(rig));
  }

  private static void othersFillTheDevice(StorageFixture rig) {
    Drive drive = rig.machine.drive();
    RandomGenerator random = rig.world.random();
    if (random.nextInt(20) == 0) {
      drive.limitTo(Math.max(0, drive.usedBytes() + random.nextLong(-300_000, 100_000)));
    }
  }

  private static void liveAndCrash(
      StorageFixture rig, SegmentWorkload segments, Runnable betweenTurns) {
    var ledgers = new RaftLogWorkload(rig);
    RandomGenerator random = rig.world.random();

    for (int life = 0; life < LIVES; life++) {
      rig.start();
      segments.checkRecovered();
      ledgers.checkRecovered();
      if (random.nextInt(4) == 0) {
        segments.checkAllRecords();
      }
      for (int turns = random.nextInt(4) == 0 ? 0 : random.nextInt(300); turns > 0; turns--) {
        if (random.nextInt(3) == 0) {
          rig.control().execute(ledgers::turn);
        } else {
          rig.data().execute(segments::turn);
        }
        betweenTurns.run();
        runAWhile(rig, random.nextInt(100) == 0 ? 3_000_000 : 2_000);
      }
      if (random.nextInt(4) == 0) {
        rig.world.runUntil(segments::isAnswered);
      }
      crash(rig);
      while (random.nextBoolean()) {
        rig.boot();
        runAWhile(rig, 12_000);
        crash(rig);
      }
    }

    rig.start();
    segments.checkRecovered();
    ledgers.checkRecovered();
    rig.idle();
    segments.checkAllRecords();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRecoveryDeletesNothingOnTheWordOfACheckpointThatMayYetBeLost(long seed) {
    var rig = new StorageFixture(seed).start();
    Disk disk = rig.machine.disk();
    SegmentId segment = StorageFixture.segment(1, 1);
    List<Batch> batches = rig.fill(List.of(segment), 3, 100);
    rig.cutPowerAndRestart();
    String journal = rig.files(FileKind.JOURNAL).getFirst();
    Bytes contents = rig.contents(journal);
    rig.idle();
    rig.machine.kill();
    // Go back to just after the checkpoint took its name, and before that was flushed.
    disk.rename(FileKind.CHECKPOINT.fileName(0), FileKind.CHECKPOINT.temporaryName(0));
    disk.replace(journal, contents);
    disk.rename(FileKind.CHECKPOINT.temporaryName(0), FileKind.CHECKPOINT.fileName(0));

    rig.boot();
    runAWhile(rig, 5_000);
    rig.cutPowerAndRestart();

    assertThat(rig.readOn(segment, 0)).isEqualTo(batches);
  }

  private static void runAWhile(StorageFixture rig, long mostMicros) {
    rig.world.runFor(Duration.ofNanos(rig.world.random().nextLong(mostMicros * 1_000)));
  }

  private static void crash(StorageFixture rig) {
    if (rig.world.random().nextBoolean()) {
      rig.machine.kill();
    } else {
      rig.machine.cutPower();
    }
  }
}
