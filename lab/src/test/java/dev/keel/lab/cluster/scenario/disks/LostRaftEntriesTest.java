package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.group.FencingToken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Raft entries were on two disks. One is restored, and the other is given up. */
class LostRaftEntriesTest {
  private static final String TOPIC = LateRollback.TOPIC;

  private final LateRollback story = new LateRollback(3);
  private final SimCluster cluster = story.cluster;

  @Test
  void noTermOrGenerationOfTheLostEntriesIsUsedAgain() {
    cluster.createTopic(TOPIC);
    List<FencingToken> lost = new ArrayList<>();

    lose(() -> IntStream.range(0, 5).forEach(i -> lost.add(join())));

    FencingToken next = join();
    assertThat(next.term().hasJumpedSince(lost.getLast().term())).isTrue();
    assertThat(next.generation().isAfter(lost.getLast().generation())).isTrue();
  }

  @Test
  void noEpochOfALostMapIsUsedAgainAndItsSplitCanBeRepeated() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    List<ClusterMap> lost = new ArrayList<>();

    lose(
        () -> {
          split();
          lost.add(story.map());
        });

    assertThat(story.map().epoch()).isGreaterThan(lost.getLast().epoch());
    split();
    assertThat(story.map().ring().vnodes()).hasSize(2);
    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void aSplitsChildCountsTheTenuresThatItsParentHadAdmitted() {
    story.restored.machine().cutPower();
    story.restored.start();
    cluster.runFor(LateRollback.WHILE);
    story.awaitRepair();
    story.bystander.machine().kill();

    split();

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).view().map().ring().vnodes())
        .hasSize(2);
  }

  private void lose(Runnable entries) {
    story.takeBack(entries);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.await(cluster.admin().giveUps().ofBrokers(List.of(story.witness.toString()), true));
    cluster.runFor(LateRollback.WHILE);
  }

  private void split() {
    Ring ring = story.map().ring();
    cluster.await(cluster.admin().splitVnode(ring, ring.vnodes().getFirst().id()));
  }

  private FencingToken join() {
    return cluster
        .await(cluster.client().groupCalls().join("billing", List.of(TOPIC), Start.EARLIEST))
        .token();
  }
}
