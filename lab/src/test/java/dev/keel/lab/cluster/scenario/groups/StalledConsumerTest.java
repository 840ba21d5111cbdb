package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Member;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The session timeout of a member whose heartbeats the library sends, across a failover. */
class StalledConsumerTest {
  private static final Duration JUST_AFTER_A_HEARTBEAT =
      Member.HEARTBEAT_PERIOD.multipliedBy(3).plusMillis(20);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient stalling = cluster.newClient();
  private GroupConsumer consumer;
  private Assignment first;

  @BeforeEach
  void join() {
    cluster.createTopic("arrivals");
    consumer = cluster.await(stalling.keel().join("billing", List.of("arrivals"), Start.EARLIEST));
    first = cluster.await(KeelConsumer.assignmentOf(consumer)).orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 2_400, 2_900, 9_500})
  @Reaches(inSomeCase = Mark.COORDINATOR_INHERITS_A_SILENCE)
  void itsKeysArePassedOnWithinTwelveSeconds(int coordinatorPausedAfterMillis) {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    GroupConsumer successor =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));
    cluster.runFor(JUST_AFTER_A_HEARTBEAT);
    stalling.machine().pause();

    cluster.runFor(Duration.ofMillis(coordinatorPausedAfterMillis));
    cluster.pause(coordinator, Duration.ofSeconds(7));
    cluster.runFor(Duration.ofMillis(12_000 - coordinatorPausedAfterMillis));

    Assignment inherited = cluster.await(KeelConsumer.assignmentOf(successor)).orElseThrow();
    assertThat(inherited.topics().getFirst().ownedKeys().keys().share()).isEqualTo(1.0);
  }

  /** Under one coordinator too, a stall is safe for the timeout less the heartbeats' period. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900, 1_200, 1_900})
  void aStallOfUnderEightSecondsIsSafeWheneverItBeginsInAFailover(int millisAfterThePause) {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(JUST_AFTER_A_HEARTBEAT);
    cluster.pause(coordinator, Duration.ofSeconds(20));
    cluster.runFor(Duration.ofMillis(millisAfterThePause));

    stalling.machine().pause();
    cluster.runFor(Duration.ofMillis(7_900));
    stalling.machine().resume();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(members()).extracting(Member::id).containsExactly(first.member());
  }

  @Test
  void aNewMemberHasAWholeTimeoutFromItsJoin() {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(Member.HEARTBEAT_PERIOD.minusMillis(200));
    consumer = cluster.await(stalling.keel().join("billing", List.of("arrivals"), Start.EARLIEST));
    first = cluster.await(KeelConsumer.assignmentOf(consumer)).orElseThrow();
    cluster.runFor(Duration.ofMillis(500));
    stalling.machine().pause();
    coordinator.machine().kill();
    cluster.runFor(Duration.ofMillis(9_400));

    assertThat(members()).extracting(Member::id).contains(first.member());
  }

  private List<Member> members() {
    return cluster.await(cluster.admin().describeGroup("billing")).description().members();
  }
}
