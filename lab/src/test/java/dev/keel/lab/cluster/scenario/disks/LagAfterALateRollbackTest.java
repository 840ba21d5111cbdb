package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A late rollback takes back a topic's records, and not the commit of a group that read them. */
class LagAfterALateRollbackTest {
  private static final String GROUP = "billing";

  private final SimCluster cluster = new SimCluster(new World(1), 5, 10, StorageSettings.TINY);
  private final ClusterMap map =
      cluster.awaitStatus(status -> status.underReplicated() == 0).view().map();
  private final List<SimBroker> witnesses = replicasFor(GROUP).subList(0, 2);
  private final String topic =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "t" + i)
          .filter(name -> withoutWitnesses(replicasFor(name)).size() == 2)
          .findFirst()
          .orElseThrow();

  @Test
  void aGroupThatCannotReadIsNotSaidToHaveNoLag() {
    takeBackCommittedRecords();
    cluster.publish(topic, "a3", "a4");

    assertThat(cluster.await(cluster.admin().describeGroup(GROUP)).lag().records()).isEqualTo(2);
    GroupConsumer next =
        cluster.await(cluster.client().join(GROUP, List.of(topic), Start.EARLIEST));
    assertThat(cluster.awaitFailure(next.poll(10, WHILE)).code()).isEqualTo(ErrorCode.POSSIBLE_GAP);

    cluster.await(cluster.admin().deleteTopic(topic));
    assertThat(cluster.await(cluster.admin().describeGroup(GROUP)).lag().records()).isZero();
  }

  private void takeBackCommittedRecords() {
    SimBroker restored = withoutWitnesses(replicasFor(topic)).getFirst();
    List<SimBroker> bystanders = withoutWitnesses(cluster.othersThan(restored));
    // They go first, since a segment that was placed on both could not be sealed without them.
    bystanders.forEach(broker -> broker.machine().kill());
    cluster.runFor(WHILE);
    cluster.createTopic(topic);
    cluster.publish(topic, "a1");
    cluster.runFor(Duration.ofSeconds(2));
    Drive.Copy backup = restored.machine().drive().copy();
    witnesses.forEach(SimBroker::restart);
    restored.restart();
    cluster.runFor(WHILE);
    cluster.publish(topic, "a2");
    GroupConsumer member =
        cluster.await(cluster.client().join(GROUP, List.of(topic), Start.EARLIEST));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.await(member.commit(cluster.await(member.poll(10, WHILE)).cursor()));
    cluster.await(member.leave());
    witnesses.forEach(broker -> broker.machine().kill());
    restored.machine().drive().restore(backup);
    restored.start();
    bystanders.forEach(SimBroker::start);
    cluster.runFor(WHILE);
    witnesses.stream().filter(replicasFor(topic)::contains).forEach(cluster::giveUp);
    witnesses.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(30));
  }

  private List<SimBroker> replicasFor(String name) {
    return map.replicasOf(map.ring().ownerOf(name)).stream().map(cluster::withDisk).toList();
  }

  private List<SimBroker> withoutWitnesses(List<SimBroker> brokers) {
    return brokers.stream().filter(not(witnesses::contains)).toList();
  }
}
