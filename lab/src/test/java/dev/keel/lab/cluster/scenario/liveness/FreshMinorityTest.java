package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.liveness.MajorityProof;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.DescribeGroup;
import dev.keel.protocol.wire.GroupRequest.Sync;
import dev.keel.simulator.Machine;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer or a coordinator, and one other replica, are cut off from the other brokers. */
class FreshMinorityTest {
  private static final GroupName GROUP = new GroupName("billing");

  @ParameterizedTest
  @CsvSource({"5, 5000", "5, 100", "5, 0", "11, 5000", "11, 100", "11, 0", "40, 0"})
  @Reaches(inSomeCase = Mark.ECHO_ROUND_FINDS_NO_QUORUM)
  void itRefusesRecords(int brokers, int millisAfterTheCut) {
    var cluster = new SimCluster(1, brokers, StorageSettings.DEFAULT);
    TopicDescription topic = topicThatTwoBrokersCanServe(cluster);
    Segment segment = topic.ranges().getFirst();
    cluster.publish(topic.name().value(), "a1");
    RawClient probe = new RawClient(cluster);

    cutOff(cluster, segment.placement().replicas().stream().limit(2));
    cluster.runFor(Duration.ofMillis(millisAfterTheCut));
    var answer = probe.produce(segment, 0, 1, "a2");
    cluster.runUntil(answer::isDone);

    assertThat(answer).as("a produce to two brokers").isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 11})
  @Reaches(Mark.ECHO_ROUND_FINDS_NO_QUORUM)
  void itRefusesCommits(int brokers) {
    var cluster = new SimCluster(1, brokers, StorageSettings.DEFAULT);
    Assignment joined = join(cluster);
    SimBroker coordinator = cluster.coordinatorOf(GROUP.value());
    RawClient probe = new RawClient(cluster);
    var issuer = new DecodedCursor.Issuer(GROUP, joined.token().generation(), joined.member());
    var commit =
        new Commit(
            GROUP, joined.member(), joined.token(), new DecodedCursor(Map.of(), issuer), false);
    cluster.await(probe.send(coordinator, commit));

    cutOffTheCoordinatorAndAnotherReplica(cluster);

    assertThat(cluster.awaitFailure(probe.send(coordinator, commit)))
        .isEqualTo(MajorityProof.EXPIRED);
  }

  /**
   * The member's session ends just after the cut. The other replica of that side may be handed the
   * lead, and then describes no group. So the brokers' own counts are read too, until a session
   * that began with such a leader would have ended.
   */
  @ParameterizedTest
  @ValueSource(ints = {5, 11})
  @Reaches(Mark.ECHO_ROUND_FINDS_NO_QUORUM)
  void itExpelsNobody(int brokers) {
    var cluster = new SimCluster(1, brokers, StorageSettings.DEFAULT);
    Assignment joined = join(cluster);
    SimBroker coordinator = cluster.coordinatorOf(GROUP.value());
    RawClient probe = new RawClient(cluster);
    cluster.await(probe.send(coordinator, new Sync(GROUP, joined.member(), false)));
    cluster.runFor(Member.SESSION_TIMEOUT.minusMillis(100));

    cutOffTheCoordinatorAndAnotherReplica(cluster);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.await(probe.send(coordinator, new DescribeGroup(GROUP))).members())
        .hasSize(1);
    for (int second = 0; second < 3 * Member.SESSION_TIMEOUT.toSeconds(); second++) {
      var answers =
          cluster.brokers().stream()
              .map(each -> probe.send(each, new DescribeGroup(GROUP)))
              .toList();
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(answers.stream().filter(each -> each.state() == Future.State.SUCCESS))
          .allSatisfy(answer -> assertThat(answer.join().members()).hasSize(1));
      assertThat(expelled(cluster)).isZero();
    }

    cluster.world().heal();
    cluster.runFor(Member.SESSION_TIMEOUT.multipliedBy(2));
    assertThat(expelled(cluster)).as("once the cut has healed").isOne();
  }

  private static double expelled(SimCluster cluster) {
    return cluster.brokers().stream()
        .flatMap(broker -> broker.scrape().stream())
        .filter(metric -> metric.getMetadata().getName().equals("keel_expired_members"))
        .flatMap(metric -> metric.getDataPoints().stream())
        .mapToDouble(point -> ((CounterDataPointSnapshot) point).getValue())
        .sum();
  }

  /**
   * Its writer and first follower must hold its vnode too, which a writer asks without the third.
   */
  private static TopicDescription topicThatTwoBrokersCanServe(SimCluster cluster) {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    for (int i = 0; ; i++) {
      String name = "arrivals-" + i;
      TopicDescription topic = cluster.createTopic(name);
      List<DiskId> two = topic.ranges().getFirst().placement().replicas().subList(0, 2);
      if (map.replicasOf(map.ring().ownerOf(name)).containsAll(two)
          && two.stream().map(cluster::withDisk).anyMatch(cluster.leaderFor(name)::equals)) {
        return topic;
      }
    }
  }

  private static Assignment join(SimCluster cluster) {
    cluster.createTopic("arrivals");
    return cluster.await(
        cluster.client().groupCalls().join(GROUP.value(), List.of("arrivals"), Start.EARLIEST));
  }

  private static void cutOffTheCoordinatorAndAnotherReplica(SimCluster cluster) {
    SimBroker coordinator = cluster.coordinatorOf(GROUP.value());
    ClusterMap map = coordinator.node().view().orElseThrow().map();
    cutOff(
        cluster,
        map.replicasOf(map.ring().ownerOf(GROUP.value())).stream()
            .sorted(Comparator.comparing(disk -> !cluster.withDisk(disk).equals(coordinator)))
            .limit(2));
  }

  private static void cutOff(SimCluster cluster, Stream<DiskId> disks) {
    List<Machine> side = disks.map(disk -> cluster.withDisk(disk).machine()).toList();
    List<Machine> rest =
        cluster.brokers().stream()
            .map(SimBroker::machine)
            .filter(each -> !side.contains(each))
            .toList();
    cluster.world().partition(side, rest);
  }
}
