package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.group.Fetch;
import dev.keel.client.group.GroupCalls;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's ten seconds are counted across changes of coordinator, and never cut short by one. */
class SilentMemberTest {
  private final SimCluster cluster = new SimCluster(1);
  private final GroupCalls calls = cluster.client().groupCalls();
  private Seat silent;

  @BeforeEach
  void joinAndFallSilent() {
    cluster.createTopic("arrivals");
    Assignment joined = cluster.await(calls.join("billing", List.of("arrivals"), Start.EARLIEST));
    silent = new Seat(new GroupName("billing"), joined.member());
  }

  @ParameterizedTest
  @ValueSource(ints = {2_900, 4_900, 6_900, 9_500})
  void aPausedCoordinatorDoesNotGiveADeadMemberItsTimeoutAgain(int pausedAfterMillis) {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(Duration.ofMillis(pausedAfterMillis));
    cluster.pause(coordinator, Duration.ofSeconds(8));

    cluster.runFor(Duration.ofMillis(14_000 - pausedAfterMillis));

    assertThat(cluster.awaitFailure(calls.heartbeat(silent)).code())
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER);
  }

  @Test
  void aMemberThatIsAnsweredAfterALongSilenceHasAWholeTimeoutUnderTheNextCoordinator() {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.runFor(Duration.ofSeconds(8));

    cluster.await(calls.heartbeat(silent));
    coordinator.machine().kill();
    cluster.runFor(Duration.ofMillis(9_900));

    assertThat(cluster.await(calls.heartbeat(silent)).member()).isEqualTo(silent.member());
  }

  @Test
  void aLeaveDoesNotOvertakeACommitThatEndsASilence() {
    cluster.publish("arrivals", "a1");
    Token token = cluster.await(calls.heartbeat(silent)).token();
    Cursor cursor =
        cluster
            .await(calls.fetch(new Fetch(silent, token, null, 1, Duration.ofSeconds(1), false)))
            .cursor();
    cluster.runFor(Duration.ofSeconds(4));

    var commit = calls.commit(silent, token, cursor, false);
    cluster.await(calls.leave(silent));

    assertThat(cluster.await(commit)).isEqualTo(Done.DONE);
  }
}
