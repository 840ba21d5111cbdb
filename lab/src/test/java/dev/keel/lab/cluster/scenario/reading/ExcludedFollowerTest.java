package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.scenario.fixture.OpenStream;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.segment.FollowerExclusion;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest.ConfirmFetches;
import dev.keel.simulator.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Permits go on while a follower is down, and that follower's fence then revokes none. */
@SuppressWarnings("FutureReturnValueIgnored") // A join that must not end is not awaited.
class ExcludedFollowerTest extends PermitFixture {
  private static final Duration TO_SETTLE = Duration.ofSeconds(3);

  private final SimBroker follower = keepersOf(segment).get(1);
  private int sequence;

  @Test
  void aDeliveryAsksNobodyWhileAFollowerIsDown() {
    var stream = streamWithPermit();
    List<Transmission> verdicts = new ArrayList<>();
    answers.onEachTo(ConfirmFetches.class, verdicts::add);
    follower.machine().kill();
    cluster.runFor(Duration.ofMillis(10));

    for (String value : List.of("a1", "a2", "a3")) {
      deliver(stream, value);
    }

    assertThat(verdicts).isEmpty();
  }

  @Test
  void deliveriesUseTheGateIfTheExclusionCannotBeRecorded() {
    var stream = streamWithPermit();
    holdExclusions(Duration.ofMinutes(1));
    follower.machine().kill();
    Duration began = cluster.world().now();

    deliver(stream, "a1");
    deliver(stream, "a2");

    assertThat(cluster.world().now().minus(began)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void noTokenIsShownOnTheFenceOfAnExcludedFollower() {
    var stream = streamWithPermit();
    follower.machine().kill();
    deliver(stream, "a1");

    assertThatItsFenceRevokesNothing(stream);
  }

  @Test
  void theFenceOfAFollowerThatHasCaughtUpRevokesPermitsAgain() {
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
  void aLateReadmissionDoesNotUndoALaterExclusion() {
    var stream = streamWithPermit();
    follower.machine().kill();
    deliver(stream, "a1");
    follower.start();
    cluster.runFor(TO_SETTLE);
    follower.machine().kill();
    deliver(stream, "a2");

    var readmission =
        new TopicRequest.ExcludeFollower(
            new TopicName(topic), segment.id(), new FollowerExclusion(2, null));
    var answer = RawClient.posingAsBroker(cluster).send(cluster.leaderFor(topic), readmission);

    assertThat(cluster.awaitFailure(answer).code()).isEqualTo(ErrorCode.CONFLICT);
    assertThatItsFenceRevokesNothing(stream);
  }

  @Test
  void noFollowerIsExcludedOnceItMayHaveBeenFenced() {
    streamWithPermit();
    cutOffAllBut(0);
    join();

    var exclusion =
        new TopicRequest.ExcludeFollower(
            new TopicName(topic),
            segment.id(),
            FollowerExclusion.NONE.changedTo(segment.placement().followers().getFirst()));
    var answer = RawClient.posingAsBroker(cluster).send(cluster.leaderFor(topic), exclusion);

    assertThat(cluster.awaitFailure(answer).code()).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void permitsNeedAFollowerAgainBeforeItsReadmissionIsAnswered() {
    var stream = streamWithPermit();
    follower.machine().kill();
    deliver(stream, "a1");
    var readmitted = answers.holdNextTo(TopicRequest.ExcludeFollower.class, Duration.ofMinutes(1));
    follower.start();
    cluster.await(readmitted);
    cutOffAllBut(0);

    join();

    cluster.await(probe.produce(segment, sequence, ++sequence, "late"));
    assertThat(stream.awaitValue("late")).containsExactly("a1");
  }

  @Test
  void aRecordThatWaitedForAnExclusionDoesNotThenWaitForTheReadmittedFollower() {
    var stream = streamWithPermit();
    var held = answers.holdNextTo(TopicRequest.ExcludeFollower.class, A_WHILE);
    follower.machine().kill();
    cluster.runFor(Duration.ofMillis(10));
    cluster.await(probe.produce(segment, 0, 1, "a1"));
    cluster.await(held);
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.to().equals(follower.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof DataRequest.Replicate) {
                sent.hold(Duration.ofMinutes(1));
              }
            });

    follower.start();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(stream.values()).containsExactly("a1");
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

  @Test
  void theAnswerToAnEarlierChangeDoesNotRecordALaterExclusion() {
    var stream = streamWithPermit();
    follower.machine().kill();
    deliver(stream, "a1");
    var held = answers.holdNextTo(TopicRequest.ExcludeFollower.class, A_WHILE);
    follower.start();
    cluster.await(held);
    holdExclusions(Duration.ofMinutes(1));
    follower.machine().kill();
    cluster.runFor(Duration.ofMillis(10));
    List<Transmission> verdicts = new ArrayList<>();
    answers.onEachTo(ConfirmFetches.class, verdicts::add);

    deliver(stream, "a2");

    assertThat(verdicts).isNotEmpty();
  }

  /** The vnode reaches the excluded follower alone, while the writer still delivers by permit. */
  private void assertThatItsFenceRevokesNothing(OpenStream stream) {
    List<Transmission> fences = new ArrayList<>();
    answers.onEachTo(DataRequest.Fence.class, fences::add);
    cutOffAllBut(0);
    follower.start();

    var joined = calls.join(group, List.of(topic), Start.EARLIEST);
    cluster.runFor(TO_SETTLE);

    assertThat(fences).extracting(Transmission::from).contains(follower.machine().name());
    assertThat(joined).isNotDone();
    deliver(stream, "last");
  }

  private void deliver(OpenStream stream, String value) {
    cluster.await(probe.produce(segment, sequence, ++sequence, value));
    assertThat(stream.awaitValue(value)).endsWith(value);
  }

  private void sendHeartbeats() {
    cluster.await(calls.heartbeat(holder));
    cluster.await(calls.heartbeat(idler));
  }

  private void holdExclusions(Duration delay) {
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof TopicRequest.ExcludeFollower) {
                sent.hold(delay);
              }
            });
  }
}
