package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.DoomedVnode.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All the replicas of a segment were cut off together while its vnode was recovered. */
class ReturningWriterTest {
  @Test
  @Reaches(Mark.ECHO_ROUND_FINDS_NO_QUORUM)
  void theyAcknowledgeNothingBeforeTheyHaveTheNewMap() {
    var vnode = new DoomedVnode(2, 12);
    SimCluster cluster = vnode.cluster;
    RawClient raw = new RawClient(cluster);
    cluster.createTopic(TOPIC);
    List<SimBroker> root =
        vnode.survivor.savedMap().root().disks().stream().map(cluster::withDisk).toList();
    List<SimBroker> holders =
        vnode.rollUntil(
            TOPIC,
            replicas ->
                Collections.disjoint(replicas, vnode.replicas())
                    && 2
                            * Stream.concat(replicas.stream(), vnode.doomed.stream())
                                .filter(root::contains)
                                .count()
                        < root.size());
    vnode.publish(TOPIC, "a1");
    Segment old = cluster.describe(TOPIC).ranges().getFirst();
    List<SimBroker> away = Stream.concat(holders.stream(), vnode.doomed.stream()).toList();
    vnode.cutOff(away);
    cluster.await(vnode.beginRecovery());

    Set<String> delayed = new HashSet<>();
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof ClusterRequest.PullMap
                  && delayed.add(sent.from())) {
                sent.hold(Duration.ofSeconds(10));
              }
            });
    cluster.world().heal();

    for (int i = 0; i < 500; i++) {
      cluster.awaitFailure(raw.produce(holders.getFirst(), old, 0, 1, "a2"));
      cluster.runFor(Duration.ofMillis(20));
    }
  }

  /** Here every side was a minority, so no map has changed. But the replicas cannot know that. */
  @Test
  void theirSegmentEndsThoughNoMapSaysSo() {
    var cluster = new SimCluster(2, 7, StorageSettings.TINY);
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    Segment old = cluster.describe(TOPIC).ranges().getFirst();
    List<SimBroker> holders = old.placement().replicas().stream().map(cluster::withDisk).toList();
    List<SimBroker> all = cluster.brokers();
    for (SimBroker broker : all) {
      if (!holders.contains(broker)) {
        List<SimBroker> rest = all.stream().filter(each -> !each.equals(broker)).toList();
        cluster.world().partition(List.of(broker.machine()), DoomedVnode.machinesOf(rest));
      }
    }
    cluster.runFor(Duration.ofSeconds(12));
    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(2));

    SimBroker writer = cluster.withDisk(old.placement().writer());
    var refusal = cluster.awaitFailure(new RawClient(cluster).produce(writer, old, 0, 1, "a2"));

    assertThat(refusal.code()).isEqualTo(ErrorCode.MOVED);
  }
}
