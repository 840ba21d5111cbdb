package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member's ten seconds are counted across changes of coordinator, and never cut short by one. */
class SessionTimeoutTest {
  private final SimCluster cluster = new SimCluster(1);
  private final GroupCalls calls = cluster.client().groupCalls();
  private MemberRef silent;

  @BeforeEach
  void joinAndFallSilent() {
    cluster.createTopic("arrivals");
    join();
  }

  private void join() {
    Assignment joined = cluster.await(calls.join("billing", List.of("arrivals"), Start.EARLIEST));
    silent = new MemberRef(new GroupName("billing"), joined.member());
  }

  /** After 6 or 7 s, the first coordinator has its vnode back just as the timeout runs out. */
  @ParameterizedTest
  @CsvSource({
    "2900, 8",
    "4900, 8",
    "6900, 8",
    "9500, 8",
    "2900, 7",
    "950, 8",
    "900, 7",
    "900, 6",
    "10000, 8"
  })
  @Reaches(Mark.COORDINATOR_INHERITS_A_SILENCE)
  void aPausedCoordinatorDoesNotGiveADeadMemberItsTimeoutAgain(int afterMillis, int pauseSeconds) {
    assertExpiresDespiteAPause(afterMillis, pauseSeconds);
  }

  /** The pause begins just before the silence would be recorded, so the successor inherits none. */
  @Test
  void norDoesOneThatHadNotYetRecordedTheSilence() {
    assertExpiresDespiteAPause(900, 8);
  }

  private void assertExpiresDespiteAPause(int afterMillis, int pauseSeconds) {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(Duration.ofMillis(afterMillis));
    cluster.pause(coordinator, Duration.ofSeconds(pauseSeconds));

    cluster.runFor(Duration.ofMillis(12_000 - afterMillis));

    assertThat(cluster.awaitFailure(calls.heartbeat(silent)).code())
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER);
  }

  @Test
  @Reaches(Mark.COORDINATOR_INHERITS_A_SILENCE)
  void norDoesTheHandoverThatFollowsWheneverItComes() {
    for (int pauseMillis = 7_000; pauseMillis <= 8_500; pauseMillis += 100) {
      SimBroker coordinator = cluster.coordinatorOf("billing");
      cluster.await(calls.heartbeat(silent));
      cluster.runFor(Duration.ofMillis(950));
      cluster.pause(coordinator, Duration.ofMillis(pauseMillis));
      cluster.runFor(Duration.ofMillis(12_000 - 950));

      assertThat(cluster.awaitFailure(calls.heartbeat(silent)).code())
          .isEqualTo(ErrorCode.UNKNOWN_MEMBER);
      cluster.runFor(Duration.ofSeconds(5));
      join();
    }
  }

  @Test
  @Reaches(Mark.COORDINATOR_INHERITS_A_SILENCE)
  void aHeartbeatThatIsSentInTimeToAPausedCoordinatorKeepsTheMembersPlace() {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(Duration.ofMillis(9_900));
    cluster.pause(coordinator, Duration.ofSeconds(8));
    cluster.runFor(Duration.ofMillis(50));

    assertThat(cluster.await(calls.heartbeat(silent)).member()).isEqualTo(silent.member());
  }

  @Test
  @Reaches(Mark.COORDINATOR_INHERITS_A_SILENCE)
  void aSuccessorWaitsForMembersThatAreStillLookingForIt() {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(Duration.ofMillis(9_900));
    cluster.pause(coordinator, Duration.ofSeconds(8));
    cluster.runFor(Duration.ofMillis(1_200));

    assertThat(cluster.await(calls.heartbeat(silent)).member()).isEqualTo(silent.member());
  }

  @ParameterizedTest
  @CsvSource({"250", "450", "1450"})
  void theTimeoutRunsFromTheAnswerToAFetchThatWaited(int waitedMillis) {
    FencingToken token = cluster.await(calls.heartbeat(silent)).token();
    var fetch =
        calls.fetch(new FetchRequest(silent, token, null, 10, Duration.ofSeconds(5), false));
    cluster.runFor(Duration.ofMillis(waitedMillis));
    var unused = cluster.client().producer().send("arrivals", "ship", "docked");
    assertThat(cluster.await(fetch).records()).hasSize(1);

    cluster.runFor(Duration.ofMillis(9_950));

    assertThat(cluster.await(calls.heartbeat(silent)).member()).isEqualTo(silent.member());
  }

  @Test
  void timeWithoutACoordinatorIsNotCounted() {
    cluster.runFor(Duration.ofSeconds(3));
    cluster.brokers().forEach(broker -> cluster.pause(broker, Duration.ofSeconds(20)));
    cluster.runFor(Duration.ofSeconds(25));

    assertThat(cluster.await(calls.heartbeat(silent)).member()).isEqualTo(silent.member());
  }

  @Test
  @Reaches(Mark.MEMBER_ENDS_A_RECORDED_SILENCE)
  void aMemberThatIsAnsweredAfterALongSilenceHasAWholeTimeoutUnderTheNextCoordinator() {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(Duration.ofSeconds(8));

    cluster.await(calls.heartbeat(silent));
    coordinator.machine().kill();
    cluster.runFor(Duration.ofMillis(9_900));

    assertThat(cluster.await(calls.heartbeat(silent)).member()).isEqualTo(silent.member());
  }

  @Test
  @Reaches(Mark.MEMBER_ENDS_A_RECORDED_SILENCE)
  void aLeaveDoesNotOvertakeACommitThatEndsASilence() {
    cluster.publish("arrivals", "a1");
    FencingToken token = cluster.await(calls.heartbeat(silent)).token();
    Cursor cursor =
        cluster
            .await(
                calls.fetch(new FetchRequest(silent, token, null, 1, Duration.ofSeconds(1), false)))
            .cursor();
    cluster.runFor(Duration.ofSeconds(4));

    var commit = calls.commit(silent, token, cursor, false);
    cluster.await(calls.leave(silent));

    assertThat(cluster.await(commit)).isEqualTo(Done.DONE);
  }
}
