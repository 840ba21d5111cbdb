package dev.keel.broker.vnode;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.common.Bytes;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** {@link VnodeGrowthBenchmark} is the long form, and measures time and heap. */
class VnodeGrowthTest {
  private static final int TOPICS = 4;

  private final AgedVnode vnode = new AgedVnode(TOPICS);

  @Test
  void aSnapshotEncodesOnlyWhatHasChanged() {
    vnode.age(Duration.ofDays(365));
    List<Bytes> before = vnode.state.snapshot();
    VnodeState restored = new VnodeState(MetadataSettings.DEFAULT, () -> {});
    restored.restore(before);

    vnode.age(Duration.ofHours(1));

    assertThat(vnode.sealedSegments()).isGreaterThan(70_000);
    assertThat(newBytes(before, List.of()) / vnode.sealedSegments()).isLessThan(40);
    assertThat(newBytes(vnode.state.snapshot(), before))
        .as("a block for each topic, and the last page of at most one")
        .isLessThan(200_000);
    assertThat(restored.snapshot()).isEqualTo(before);
    assertThat(newBytes(restored.snapshot(), before)).isLessThan(30_000);
  }

  /** The size of the chunks that a replica would have to store. */
  static long newBytes(List<Bytes> snapshot, List<Bytes> earlier) {
    Set<Bytes> stored = Collections.newSetFromMap(new IdentityHashMap<>());
    stored.addAll(earlier);
    return snapshot.stream()
        .filter(chunk -> !stored.contains(chunk))
        .mapToLong(Bytes::length)
        .sum();
  }

  @Test
  void expiringHalfAYearLeavesATaskForEachTopicAndReplicaAndNotForEachSegment() {
    vnode.age(Duration.ofDays(365));
    long sealed = vnode.sealedSegments();

    vnode.expireOlderHalf();

    ReplicaTaskQueues tasks = vnode.state.topics().replicaTasks();
    assertThat(sealed - vnode.sealedSegments()).isGreaterThan(30_000);
    assertThat(tasks.replicasWithTasks())
        .hasSizeGreaterThan(300)
        .allSatisfy(replica -> assertThat(tasks.tasksOf(replica)).hasSizeLessThanOrEqualTo(TOPICS));
  }
}
