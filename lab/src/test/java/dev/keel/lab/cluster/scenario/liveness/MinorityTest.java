package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.liveness.MajorityProof;
import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Twelve brokers, of which two are cut off together, and hold two of some shard's three replicas.
 */
class MinorityTest {
  private static final Duration DETECTION = Duration.ofSeconds(5);
  private static final Duration PROMPTLY = Duration.ofSeconds(1);

  private final SimCluster cluster = new SimCluster(5, 12, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final RawClient probe = new RawClient(cluster);

  @Test
  void anOperatorWhoseFirstSeedIsInTheMinoritySeesTheMajoritysView() {
    SimCluster small = new SimCluster(1);
    small.isolate(small.brokers().getFirst());
    small.runFor(Duration.ofSeconds(6));

    assertThat(small.await(small.admin().clusterStatus()).view().inMinority()).isFalse();
  }

  @Test
  void aWriterRefusesRecordsThoughItHasAFollowerAndTakesThemAfterTheHeal() {
    cluster.publish("arrivals", "a1");
    var writer = cluster.withDisk(segment.placement().writer());
    var side = List.of(writer, cluster.withDisk(segment.placement().followers().getFirst()));

    cutOff(side);
    cluster.runFor(DETECTION);
    assertThat(cluster.awaitFailure(probe.produce(segment, 0, 1, "a2")))
        .isEqualTo(Failure.MINORITY);

    cluster.world().heal();
    cluster.runFor(PROMPTLY);
    assertThat(side).noneMatch(this::isInMinority);
    cluster.publish("arrivals", "a3");
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a3");
  }

  @Test
  void aCoordinatorRefusesCommitsAndAssignmentsAndExpiresNobody() {
    var calls = cluster.client().groupCalls();
    var joined = cluster.await(calls.join("billing", List.of("arrivals"), Start.EARLIEST));
    var memberRef = new MemberRef(new GroupName("billing"), joined.member());
    var side = coordinatorAndAnotherReplica("billing");

    cutOff(side);
    cluster.runFor(DETECTION);

    assertThat(
            List.of(
                calls.commit(memberRef, joined.token(), null, false),
                calls.heartbeat(memberRef),
                calls.join("billing", List.of("arrivals"), Start.EARLIEST)))
        .extracting(call -> cluster.awaitFailure(call).code())
        .containsOnly(ErrorCode.MINORITY);
    cluster.runFor(Member.SESSION_TIMEOUT);
    cluster.world().heal();
    cluster.runFor(PROMPTLY);
    assertThat(cluster.await(calls.heartbeat(memberRef)).token().generation())
        .isEqualTo(joined.token().generation());
  }

  @Test
  void aWriterThatWakesInAMinorityRefusesAtOnce() {
    cluster.publish("arrivals", "a1");
    var writer = cluster.withDisk(segment.placement().writer());
    var side = List.of(writer, cluster.withDisk(segment.placement().followers().getFirst()));

    cutOff(side);
    sleepThroughDetection(side);

    assertThat(cluster.awaitFailure(probe.produce(segment, 0, 1, "a2")))
        .isEqualTo(MajorityProof.EXPIRED);
  }

  @Test
  void soDoesACoordinator() {
    var calls = cluster.client().groupCalls();
    var joined = cluster.await(calls.join("billing", List.of("arrivals"), Start.EARLIEST));
    var side = coordinatorAndAnotherReplica("billing");

    cutOff(side);
    sleepThroughDetection(side);

    var sync = new GroupRequest.Sync(new GroupName("billing"), joined.member(), false);
    assertThat(cluster.awaitFailure(probe.send(side.getFirst(), sync)))
        .isEqualTo(MajorityProof.EXPIRED);
  }

  @Test
  void aClientThatIsCutOffWithOneBrokerIsToldWhy() {
    var alone = cluster.brokers().getLast();
    var client = cluster.newClient();
    cluster.await(client.keel().clusterAdmin().view());
    cutOff(List.of(alone));
    cluster.world().partition(List.of(client.machine()), machines(cluster.othersThan(alone)));

    var failure = cluster.awaitFailure(client.keel().producer().send("arrivals", "a", "a1"));

    assertThat(failure).isEqualTo(Failure.MINORITY);
  }

  @Test
  void theLargerSideRefusesNothingAndNorDoesABrokerThatWakesOrStarts() {
    var small = cluster.brokers().subList(0, 5);
    var large = cluster.brokers().subList(5, 12);
    cutOff(small);
    cluster.pause(large.get(0), Duration.ofSeconds(8));

    for (int tenths = 0; tenths < 120; tenths++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(large.subList(1, 7)).noneMatch(this::isInMinority);
    }
    assertThat(isInMinority(large.get(0))).isFalse();
    assertThat(small).allMatch(this::isInMinority);
  }

  private List<SimBroker> coordinatorAndAnotherReplica(String group) {
    var coordinator = cluster.coordinatorOf(group);
    var map = cluster.await(cluster.admin().view()).map();
    var other =
        map.replicasOf(map.ring().ownerOf(group)).stream()
            .map(cluster::withDisk)
            .filter(replica -> !replica.equals(coordinator))
            .findFirst();
    return List.of(coordinator, other.orElseThrow());
  }

  private void sleepThroughDetection(List<SimBroker> side) {
    side.forEach(broker -> cluster.pause(broker, DETECTION));
    cluster.runFor(DETECTION.plusMillis(100));
  }

  private void cutOff(List<SimBroker> side) {
    var rest = cluster.brokers().stream().filter(broker -> !side.contains(broker)).toList();
    cluster.world().partition(machines(side), machines(rest));
  }

  private boolean isInMinority(SimBroker broker) {
    return cluster.await(probe.send(broker, new ClusterRequest.View())).inMinority();
  }

  private static List<Machine> machines(List<SimBroker> brokers) {
    return brokers.stream().map(SimBroker::machine).toList();
  }
}
