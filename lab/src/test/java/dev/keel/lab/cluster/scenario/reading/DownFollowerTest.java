package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.scenario.fixture.OpenStream;
import dev.keel.protocol.wire.DataRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Deliveries use the gate while a follower is down, so its fence always revokes the permits. */
class DownFollowerTest extends PermitFixture {
  private static final Duration TO_SETTLE = Duration.ofSeconds(3);

  private final SimBroker follower = keepersOf(segment).get(1);
  private int sequence;

  @Test
  void deliveriesGoOnWhileAFollowerIsDown() {
    var stream = streamWithPermit();
    follower.machine().kill();
    Duration began = cluster.world().now();

    deliver(stream, "a1");
    deliver(stream, "a2");

    assertThat(cluster.world().now().minus(began)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void theFenceOfAFollowerThatHasCaughtUpRevokesPermits() {
    var stream = streamWithPermit();
    follower.machine().kill();
    deliver(stream, "a1");
    follower.start();
    cluster.runFor(TO_SETTLE);
    cutOffAllBut(0);

    join();

    cluster.await(probe.produce(segment, sequence, ++sequence, "late"));
    assertThat(stream.awaitValue("late")).containsExactly("a1");
  }

  @Test
  void soDoesTheFenceOfOneThatHasNot() {
    var stream = streamWithPermit();
    follower.machine().kill();
    deliver(stream, "a1");
    cutOffAllBut(0);
    follower.start();

    join();

    cluster.await(probe.produce(segment, sequence, ++sequence, "late"));
    assertThat(stream.awaitValue("late")).containsExactly("a1");
  }

  @Test
  void afterSlowCommitsADeliveryStillWaitsForAFollowerOnlyUntilItIsDown() {
    var stream = streamWithPermit();
    int slowCommits = 80;
    answers.onEachTo(
        DataRequest.Replicate.class,
        reply -> reply.hold(sequence <= slowCommits ? A_WHILE : Duration.ZERO));
    while (sequence < slowCommits) {
      deliver(stream, "a" + sequence);
      sendHeartbeats();
    }
    for (int i = 0; i < 5; i++) {
      cluster.runFor(TO_SETTLE);
      sendHeartbeats();
    }
    follower.machine().pause();
    Duration began = cluster.world().now();

    deliver(stream, "last");

    assertThat(cluster.world().now().minus(began)).isLessThan(Duration.ofSeconds(2));
  }

  private void deliver(OpenStream stream, String value) {
    cluster.await(probe.produce(segment, sequence, ++sequence, value));
    assertThat(stream.awaitValue(value)).endsWith(value);
  }

  private void sendHeartbeats() {
    cluster.await(calls.heartbeat(holder));
    cluster.await(calls.heartbeat(idler));
  }
}
