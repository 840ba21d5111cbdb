package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.KeelClient;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Cursor;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.group.Assignment;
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

  /** The survivors cannot know that nothing was lost, so the terms jump here too. */
  @Test
  void aMemberKeepsItsPlaceAndItsCursorThroughAPowerCutAndOneWipedDisk() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    GroupConsumer member = consume(cluster.client());
    Cursor cursor = cluster.await(member.poll(1, LateRollback.WHILE)).cursor();
    Assignment before = assignmentOf(member);

    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    story.witness.machine().wipe();
    cluster.brokers().forEach(SimBroker::start);

    cluster.await(member.commit(cursor));
    assertThat(assignmentOf(member).member()).isEqualTo(before.member());
    assertThat(assignmentOf(member).token().term().hasJumpedSince(before.token().term())).isTrue();
  }

  @Test
  void aMemberWhoseReleaseWasLostReadsThoseKeysAgain() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(2));
    GroupConsumer member = consume(cluster.client());
    lose(
        () -> {
          SimClient other = cluster.newClient();
          consume(other.keel());
          cluster.await(member.poll(1, Duration.ofSeconds(1)));
          assertThat(assignmentOf(member).topics().getFirst().ownedKeys().keys().share())
              .isEqualTo(0.5);
          other.machine().kill();
        });

    String[] values = {"a1", "b1", "c1", "d1", "e1", "f1"};
    cluster.publish(TOPIC, values);

    List<ReadRecord> read = new ArrayList<>();
    for (int poll = 0; poll < values.length; poll++) {
      read.addAll(cluster.await(member.poll(1, LateRollback.WHILE)).records());
    }
    assertThat(SimCluster.valuesOf(read)).containsExactlyInAnyOrder(values);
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

  private GroupConsumer consume(KeelClient client) {
    return cluster.await(client.join("billing", List.of(TOPIC), Start.EARLIEST));
  }

  private Assignment assignmentOf(GroupConsumer member) {
    return cluster.await(KeelConsumer.assignmentOf(member)).orElseThrow();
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
