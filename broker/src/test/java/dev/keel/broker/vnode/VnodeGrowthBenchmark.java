package dev.keel.broker.vnode;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Bytes;
import dev.keel.protocol.keys.StepFunction;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/**
 * Prints what a vnode's state costs as it ages. The build does not run it: {@code mvn -pl broker
 * -am test -Dtest=VnodeGrowthBenchmark -Dsurefire.failIfNoSpecifiedTests=false -Dkeel.weeks=52}.
 */
class VnodeGrowthBenchmark {
  private static final int WEEKS = Integer.getInteger("keel.weeks", 13);

  @Test
  void aSnapshotIsShorterThanTheSilenceThatCostsAnElection() {
    long emptyBytes = heapBytes();
    AgedVnode vnode = AgedVnode.ofTidewater();
    System.out.println(
        "week,sealed,heap_mb,snapshot_mb,new_mb_after_an_hour,snapshot_ms,restore_ms,locate_ms,lag_ms,seek_ms");
    for (int week = 1; week <= WEEKS; week++) {
      vnode.age(Duration.ofDays(7).minusHours(1));
      List<Bytes> earlier = vnode.state.snapshot();
      vnode.age(Duration.ofHours(1));
      List<Bytes> chunks = vnode.state.snapshot();
      Topic topic = vnode.state.topics().all().iterator().next();
      StepFunction middle = StepFunction.flat(topic.rangeAt(0).segment().start() / 2);
      long time = 1_800_000_000_000L + Duration.ofDays(7L * week).toMillis() / 2;
      double snapshotMillis = bestMillis(vnode.state::snapshot);
      System.out.printf(
          Locale.ROOT,
          "%d,%d,%.1f,%.1f,%.1f,%.1f,%.1f,%.2f,%.2f,%.2f%n",
          week,
          vnode.sealedSegments(),
          (heapBytes() - emptyBytes) / 1e6,
          VnodeGrowthTest.newBytes(chunks, List.of()) / 1e6,
          VnodeGrowthTest.newBytes(chunks, earlier) / 1e6,
          snapshotMillis,
          bestMillis(() -> new VnodeState(MetadataSettings.DEFAULT, () -> {}).restore(chunks)),
          bestMillis(() -> topic.locations(middle)),
          bestMillis(() -> topic.sealedSegments().recordsAhead(middle)),
          bestMillis(() -> topic.sealedSegments().endsBefore(time)));
      assertThat(snapshotMillis).isLessThan(500);
    }
  }

  private static double bestMillis(Runnable work) {
    long best = Long.MAX_VALUE;
    for (int attempt = 0; attempt < 3; attempt++) {
      long began = System.nanoTime();
      work.run();
      best = Math.min(best, System.nanoTime() - began);
    }
    return best / 1e6;
  }

  private static long heapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
