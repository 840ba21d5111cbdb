package dev.keel.storage;

import static dev.keel.storage.StorageFixture.segment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailedWriteTest {
  private static final SegmentId KEPT = segment(1, 0);
  private static final SegmentId DELETED = segment(2, 0);
  private static final int ROUNDS = 40;

  /** The same short life is lived again and again, with the error one call later each time. */
  @Test
  void everyWriteOrFlushThatFailsStopsTheProcessAndLosesNothingAcknowledged() {
    Set<String> places = new TreeSet<>();
    for (int soundCalls = 0; ; soundCalls++) {
      var rig = new StorageFixture(1).reserving();
      var disk = new FailingDisk(rig.machine.disk(), soundCalls);
      rig.machine.onCrash(
          cause -> Stream.of(cause.getStackTrace()).forEach(at -> places.add(at.getFileName())));

      List<Batch> acknowledged = live(rig.through(sound -> disk));
      if (!disk.hasFailed()) {
        break;
      }

      assertThat(rig.machine.isRunning()).as("running after call %d failed", soundCalls).isFalse();
      rig.through(sound -> sound).start();
      assertThat(rig.readOn(KEPT, 0).stream().limit(acknowledged.size()).toList())
          .isEqualTo(acknowledged);
    }
    assertThat(places)
        .contains("Journal.java", "Spares.java", "Archive.java")
        .contains("Merge.java", "Checkpoint.java", "Reserve.java");
  }

  private static List<Batch> live(StorageFixture rig) {
    List<Batch> acknowledged = new ArrayList<>();
    rig.boot();
    for (int round = 0; round < ROUNDS; round++) {
      rig.world.runFor(Duration.ofMillis(100));
      if (rig.machine.isRunning()) {
        rig.append(DELETED, 1_000);
        Batch batch = rig.append(KEPT, 500);
        rig.segments().afterFlush(() -> acknowledged.add(batch));
      }
    }
    if (rig.machine.isRunning()) {
      rig.segments().delete(DELETED);
    }
    rig.idle();
    return acknowledged;
  }
}
