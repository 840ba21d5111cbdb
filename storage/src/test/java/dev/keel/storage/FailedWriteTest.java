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

  /** The same short workload runs again and again, with the error one call later each time. */
  @Test
  void everyWriteOrFlushThatFailsStopsTheProcessAndLosesNothingAcknowledged() {
    Set<String> places = new TreeSet<>();
    for (int soundCalls = 0; ; soundCalls++) {
      var fixture = new StorageFixture(1).reserving();
      var disk = new FailingDisk(fixture.machine.disk(), soundCalls);
      fixture.machine.onCrash(
          cause -> Stream.of(cause.getStackTrace()).forEach(at -> places.add(at.getFileName())));

      List<Batch> acknowledged = live(fixture.through(sound -> disk));
      if (!disk.hasFailed()) {
        break;
      }

      assertThat(fixture.machine.isRunning())
          .as("running after call %d failed", soundCalls)
          .isFalse();
      fixture.through(sound -> sound).start();
      assertThat(fixture.readOn(KEPT, 0).stream().limit(acknowledged.size()).toList())
          .isEqualTo(acknowledged);
    }
    assertThat(places)
        .contains("Journal.java", "JournalFilePreallocator.java", "Compactor.java")
        .contains("Compaction.java", "Checkpoint.java", "ReserveFile.java");
  }

  private static List<Batch> live(StorageFixture fixture) {
    List<Batch> acknowledged = new ArrayList<>();
    fixture.boot();
    for (int round = 0; round < ROUNDS; round++) {
      fixture.world.runFor(Duration.ofMillis(100));
      if (fixture.machine.isRunning()) {
        fixture.append(DELETED, 1_000);
        Batch batch = fixture.append(KEPT, 500);
        fixture.segments().afterFlush(() -> acknowledged.add(batch));
      }
    }
    if (fixture.machine.isRunning()) {
      fixture.segments().delete(DELETED);
    }
    fixture.idle();
    return acknowledged;
  }
}
