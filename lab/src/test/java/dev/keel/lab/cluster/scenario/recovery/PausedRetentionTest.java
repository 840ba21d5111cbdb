package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.common.TopicSettings.UNLIMITED;
import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.topic.TopicDescription;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A recovery cannot know that a retention is the latest, so an operator must confirm it. */
class PausedRetentionTest {
  private static final Duration RETENTION = Duration.ofSeconds(30);
  private static final Duration LONGER = RETENTION.plusSeconds(10);

  private final DoomedVnode vnode = new DoomedVnode(1);
  private final SimCluster cluster = vnode.cluster;

  @Test
  void anOldRetentionDeletesNothingIfNoSurvivorHeardOfTheNewOne() {
    cluster.createTopic(
        TOPIC, TopicSettings.DEFAULT.withRetention(RETENTION.toMillis(), UNLIMITED));
    vnode.rollUntil(TOPIC, on -> !vnode.replicas().containsAll(on));
    vnode.publish(TOPIC, "a1");
    vnode.roll(TOPIC);
    List<SimBroker> others =
        cluster.brokers().stream().filter(each -> !vnode.replicas().contains(each)).toList();
    cluster
        .world()
        .partition(DoomedVnode.machinesOf(others), DoomedVnode.machinesOf(vnode.replicas()));
    var unused = cluster.admin().alterTopic(TOPIC, old -> old.withRetention(UNLIMITED, UNLIMITED));
    cluster.runFor(Duration.ofMillis(200));
    assertThat(cluster.describe(TOPIC).settings()).isEqualTo(TopicSettings.DEFAULT);
    vnode.loseAll();
    vnode.recover();

    cluster.runFor(LONGER);

    assertThat(cluster.describe(TOPIC).settings().retentionMillis())
        .isEqualTo(RETENTION.toMillis());
    assertThat(records()).containsExactly("a1");
  }

  @Test
  void itStaysPausedThroughSplitsAndRestartsUntilItIsResumed() {
    String unlimited = vnode.inside("unlimited");
    cluster.createTopic(unlimited);
    recoverWithRetention(UNLIMITED);
    cluster.await(cluster.admin().splitAllVnodes());
    cluster.brokers().stream()
        .filter(each -> !vnode.doomed.contains(each))
        .forEach(SimBroker::restart);
    cluster.runFor(LONGER);
    assertThat(records()).containsExactly("a1");
    assertThat(paused()).containsExactly(TOPIC);

    cluster.await(vnode.recoveries().resumeRetention(cluster.describe(TOPIC)));
    cluster.runFor(LONGER);

    assertThat(records()).isEmpty();
    assertThat(paused()).isEmpty();
  }

  @Test
  void aChangeResumesItOnlyIfItLeavesNoLimitAsItWasFound() {
    recoverWithRetention(100_000);
    TopicDescription found = cluster.describe(TOPIC);

    assertThat(alter(old -> old.withMinRanges(2)).retentionPaused()).isTrue();
    assertThat(alter(old -> old.withRetention(60_000, 100_000)).retentionPaused()).isTrue();
    assertThatThrownBy(() -> cluster.await(vnode.recoveries().resumeRetention(found)))
        .hasMessageContaining("changing the topic's settings");
    assertThat(alter(old -> old.withRetention(90_000, UNLIMITED)).retentionPaused()).isFalse();
  }

  private void recoverWithRetention(long bytes) {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withRetention(RETENTION.toMillis(), bytes));
    vnode.publish(TOPIC, "a1");
    vnode.loseMajority();
    vnode.recover();
  }

  private TopicDescription alter(UnaryOperator<TopicSettings> change) {
    return cluster.await(cluster.admin().alterTopic(TOPIC, change));
  }

  private List<String> records() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }

  private List<String> paused() {
    return cluster.awaitStatus(ClusterStatus::isServing).pausedRetention();
  }
}
