package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a restart of all its replicas, a range goes on from a far higher position. */
class PositionJumpTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1);
  private long betweenMillis;

  @BeforeEach
  void commitAndJumpTwice() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    GroupConsumer member = join();
    cluster.await(member.commit(poll(member).cursor()));
    cluster.await(member.leave());
    for (int i = 0; i < 2; i++) {
      cluster.brokers().forEach(SimBroker::restart);
      cluster.runFor(Duration.ofSeconds(20));
      cluster.readValues(TOPIC, Start.EARLIEST);
      betweenMillis = cluster.world().wallMillis();
    }
    assertThat(cluster.describe(TOPIC).ranges().getFirst().start()).isGreaterThan(1L << 40);
  }

  @Test
  void aLagCountsRecordsAndNotPositions() {
    assertThat(lag()).isZero();
    cluster.publish(TOPIC, "a2", "a3");
    assertThat(lag()).isEqualTo(2);
  }

  @Test
  void aStartFromATimeFindsItsSide() {
    cluster.publish(TOPIC, "a2");

    assertThat(cluster.readValues(TOPIC, new Start.At(0))).containsExactly("a1", "a2");
    assertThat(cluster.readValues(TOPIC, new Start.At(betweenMillis))).containsExactly("a2");
  }

  @Test
  void aCursorFromBeforeItDoesNotExpireWithTheRecordsThatItHasPassed() {
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(5_000, TopicSettings.UNLIMITED)));
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEmpty();
    cluster.publish(TOPIC, "a2");

    assertThat(SimCluster.valuesOf(poll(join()).records())).containsExactly("a2");
  }

  private long lag() {
    return cluster.await(cluster.admin().describeGroup("billing")).lag().records();
  }

  private GroupConsumer join() {
    return cluster.await(cluster.client().join("billing", List.of(TOPIC), Start.EARLIEST));
  }

  private Delivery poll(GroupConsumer member) {
    return cluster.await(member.poll(10, Duration.ofSeconds(1)));
  }
}
