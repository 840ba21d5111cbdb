package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.Machine;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A range is revived while its writer is only frozen or cut off. In the smaller cluster a writer
 * asks each broker before a produce, and in the larger it asks rows of them.
 */
@ParameterizedClass(name = "{0} brokers")
@CsvSource({"9, 1", "12, 3"})
class StaleWriterTest {
  private static final Duration A_WHILE = Duration.ofSeconds(3);

  private final DoomedRange range;
  private final SimCluster cluster;
  private final ClusterAdmin admin;
  private final String topic;
  private final Segment segment;
  private final List<SimBroker> replicas;
  private final List<SimBroker> doomed;
  private final SimBroker survivor;

  StaleWriterTest(int brokers, int vnodes) {
    range = new DoomedRange(brokers, vnodes);
    cluster = range.cluster;
    admin = cluster.admin();
    topic = range.topic;
    segment = range.segment;
    replicas = range.replicas;
    doomed = replicas.subList(0, 2);
    survivor = replicas.getLast();
  }

  /** A suspended machine's clocks stand still. Its time of day may be set right as it wakes. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aWriterThatWasOnlyFrozenAcknowledgesNothingWhenItWakes(boolean suspended, boolean setRight) {
    cluster.publish(topic, "a1");
    RawClient stale = new RawClient(cluster);
    cluster.await(stale.produce(segment, 0, 1, "a2"));
    List<Machine> frozen = doomed.stream().map(SimBroker::machine).toList();
    frozen.forEach(Machine::pause);
    // Neither the survivor nor the topic's leader can tell it of the seal.
    cluster
        .world()
        .partition(frozen, List.of(survivor.machine(), cluster.leaderFor(topic).machine()));
    frozen.forEach(machine -> machine.clock().runAt(suspended ? 0 : 1));
    range.awaitOffline();
    cluster.await(admin.reviveTopic(topic));

    frozen.forEach(machine -> machine.clock().runAt(1));
    if (setRight) {
      frozen.forEach(machine -> machine.clock().correct());
    }
    frozen.forEach(Machine::resume);

    assertNothingIsAcknowledged(stale);
  }

  @Test
  @Reaches(Mark.REVIVAL_HAS_NO_REPLICA_TO_FENCE)
  void norIfAllThreeReplicasWereSuspendedWithTheirClocks() {
    RawClient stale = suspendAllThroughARevival();

    replicas.forEach(this::wake);
    var attempt = stale.produce(segment, 1, 2, "a3");
    cluster.runFor(A_WHILE);

    assertThat(attempt.isDone() && !attempt.isCompletedExceptionally())
        .as("acknowledged")
        .isFalse();
  }

  @Test
  @Reaches(Mark.REVIVAL_HAS_NO_REPLICA_TO_FENCE)
  void norWhatWaitedInItsSocketAndSoComesBeforeTheMap() {
    RawClient stale = suspendAllThroughARevival();
    var waiting = stale.produce(segment, 1, 2, "a3");
    cluster.runFor(Duration.ofMillis(10));
    replicas.forEach(this::wake);

    assertThat(cluster.awaitFailure(waiting).isRefusal()).isTrue();
  }

  @Test
  @Reaches(Mark.REVIVAL_HAS_NO_REPLICA_TO_FENCE)
  void norOnceTheyHaveTheLatestMap() {
    RawClient stale = suspendAllThroughARevival();
    replicas.forEach(this::wake);
    cluster.runUntil(() -> replicas.getFirst().savedMap().epoch() > range.map.epoch());
    cluster.runFor(A_WHILE);

    assertThat(cluster.awaitFailure(stale.produce(segment, 1, 2, "a3")).code())
        .isEqualTo(ErrorCode.MOVED);
    cluster.world().heal();
    cluster.awaitStatus(status -> status.view().map().lost().isEmpty());
    cluster.publish(topic, "a4");
  }

  @Test
  @Reaches({Mark.REVIVAL_HAS_NO_REPLICA_TO_FENCE, Mark.ECHO_ROUND_FINDS_NO_QUORUM})
  void norIfTheOtherBrokersHaveRestartedMeanwhile() {
    RawClient stale = suspendAllThroughARevival();
    cluster.brokers().stream().filter(each -> !replicas.contains(each)).forEach(SimBroker::restart);
    // So only the echo can tell the writer, and no exchange of maps.
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(replicas.getFirst().machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof ClusterRequest) {
                sent.hold(A_WHILE);
              }
            });
    replicas.forEach(this::wake);

    assertNothingIsAcknowledged(stale);
  }

  @Test
  void aWriterThatWasOnlyCutOffAcknowledgesNothingWhenItReturns() {
    cluster.publish(topic, "a1");
    RawClient stale = new RawClient(cluster);
    List<Machine> minority = doomed.stream().map(SimBroker::machine).toList();
    List<Machine> rest =
        cluster.brokers().stream()
            .map(SimBroker::machine)
            .filter(each -> !minority.contains(each))
            .toList();
    cluster.world().partition(minority, rest);
    range.awaitOffline();
    cluster.await(admin.reviveTopic(topic));

    // Neither the survivor nor the topic's leader can tell it of the seal.
    List<Machine> informed = List.of(survivor.machine(), cluster.leaderFor(topic).machine());
    cluster.world().heal();
    cluster.world().partition(minority, informed);
    cluster.runFor(A_WHILE);

    assertThat(cluster.awaitFailure(stale.produce(segment, 0, 1, "a2")).code())
        .isEqualTo(ErrorCode.MOVED);
  }

  /** Returns a client whose connection to the writer is open. */
  private RawClient suspendAllThroughARevival() {
    cluster.publish(topic, "a1");
    RawClient stale = new RawClient(cluster);
    cluster.await(stale.produce(segment, 0, 1, "a2"));
    List<Machine> frozen = replicas.stream().map(SimBroker::machine).toList();
    frozen.forEach(Machine::pause);
    frozen.forEach(machine -> machine.clock().runAt(0));
    range.awaitOffline();
    cluster.awaitAnswer(
        () -> admin.describeTopic(topic), now -> now.offline().getFirst().survivors().isEmpty());
    cluster.world().partition(frozen, List.of(cluster.leaderFor(topic).machine()));
    cluster.await(admin.reviveTopic(topic));
    return stale;
  }

  private void wake(SimBroker broker) {
    broker.machine().clock().runAt(1);
    broker.machine().resume();
  }

  private void assertNothingIsAcknowledged(RawClient stale) {
    List<CompletableFuture<?>> attempts = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      attempts.add(stale.produce(segment, 1, 2, "a3"));
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(attempts)
        .as("acknowledged")
        .noneMatch(each -> each.isDone() && !each.isCompletedExceptionally());
  }
}
