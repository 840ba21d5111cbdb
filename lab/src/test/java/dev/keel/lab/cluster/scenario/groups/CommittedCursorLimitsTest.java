package dev.keel.lab.cluster.scenario.groups;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The coordinator sees positions and not records, so a committed cursor is judged by those who have
 * them.
 */
class CommittedCursorLimitsTest {
  private static final GroupName GROUP = new GroupName("billing");
  private static final List<String> TOPICS = List.of("arrivals");

  private final SimCluster cluster = new SimCluster(1);
  private final TopicId topic = cluster.createTopic("arrivals").id();

  @ParameterizedTest(name = "at position {0}")
  @ValueSource(longs = {1, 2})
  void aCommitInKeelsOwnFramesIsRefusedBeyondTheLastRecord(long position) {
    cluster.publish("arrivals", "a1");
    Assignment member =
        cluster.await(cluster.client().groupCalls().join("billing", TOPICS, Start.EARLIEST));

    var answer = commit(member, position);
    cluster.runUntil(answer::isDone);

    assertThat(answer.isCompletedExceptionally()).as("refused").isEqualTo(position > 1);
  }

  @Test
  void aSignedEndCannotBeStretched() {
    cluster.publish("arrivals", "a1");
    Assignment member =
        cluster.await(cluster.client().groupCalls().join("billing", TOPICS, Start.EARLIEST));
    Segment segment = cluster.describe("arrivals").ranges().getFirst();
    var memberRef = new MemberRef(GROUP, member.member());
    SignedEnd real =
        requireNonNull(
            cluster
                .await(new RawClient(cluster).fetch(segment, memberRef, member.token()))
                .signedEnd());
    var stretched = new SignedEnd(topic, real.keys(), 2, real.signature());

    assertThat(cluster.awaitFailure(commit(member, 2, real, stretched)).code())
        .isEqualTo(ErrorCode.INVALID_CURSOR);
    assertThat(cluster.awaitFailure(commit(member, 2, stretched)).code())
        .isEqualTo(ErrorCode.INVALID_CURSOR);
    cluster.await(commit(member, 1, real));
  }

  @ParameterizedTest(name = "empty deliveries are committed: {0}")
  @ValueSource(booleans = {true, false})
  void aGroupThatHasCommittedEveryRecordHasNoLag(boolean commitsEmpty) {
    cluster.publish("arrivals", "a1", "a2");
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    List<GroupConsumer> members =
        Stream.generate(
                () -> cluster.await(cluster.client().join("billing", TOPICS, Start.EARLIEST)))
            .limit(2)
            .toList();
    cluster.runFor(Duration.ofSeconds(1));

    for (GroupConsumer member : members) {
      Delivery delivery = cluster.await(member.poll(10, Duration.ofSeconds(1)));
      if (commitsEmpty || !delivery.records().isEmpty()) {
        cluster.await(member.commit(delivery.cursor()));
      }
    }

    var lag = cluster.await(cluster.admin().describeGroup("billing")).lag();
    assertThat(lag.records()).as("lag").isZero();
  }

  @ParameterizedTest(name = "records of the other keys: {0}")
  @ValueSource(ints = {0, 1})
  void aLongHistoryOfOtherKeysIsSearchedOverSeveralMeasurements(int others) {
    KeyRange busy =
        KeyRange.ALL.halves().stream()
            .filter(half -> half.contains(hashOf("a")))
            .findFirst()
            .orElseThrow();
    String otherKey =
        Stream.of("b", "c", "d", "e", "f")
            .filter(key -> !busy.contains(hashOf(key)))
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < 100; i++) {
      cluster.publish("arrivals", "a" + "x".repeat(300_000));
    }
    Collections.nCopies(others, otherKey).forEach(key -> cluster.publish("arrivals", key));
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    var request =
        new MeasureLag(
            new TopicName("arrivals"),
            topic,
            StepFunction.over(busy, 100 + others).max(StepFunction.ZERO));
    RawClient probe = new RawClient(cluster);
    Supplier<Lag> measure = () -> cluster.await(probe.send(cluster.leaderFor("arrivals"), request));

    assertThat(measure.get().estimated()).isTrue();
    Lag lag = measure.get();

    assertThat(lag.estimated()).isFalse();
    assertThat(lag.records()).isEqualTo(others);
  }

  @ParameterizedTest(name = "the other half has passed the parent: {0}")
  @ValueSource(booleans = {false, true})
  void aLagIsExactOrIsCalledEstimated(boolean passed) {
    cluster.publish("arrivals", "a1", "a2", "a3", "a4");
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    KeyRange idle = KeyRange.ALL.halves().get(hashOf("a") < KeyRange.SPACE / 2 ? 1 : 0);
    StepFunction cursor = StepFunction.over(idle, passed ? 4 : 0).max(StepFunction.ZERO);
    var request = new MeasureLag(new TopicName("arrivals"), topic, cursor);

    Lag lag = cluster.await(new RawClient(cluster).send(cluster.leaderFor("arrivals"), request));

    assertThat(lag.estimated()).isEqualTo(lag.records() != 4);
  }

  private static long hashOf(String key) {
    return KeyRange.hash(Bytes.utf8(key));
  }

  private CompletableFuture<Done> commit(Assignment member, long position, SignedEnd... ends) {
    var issuer = new DecodedCursor.Issuer(GROUP, member.token().generation(), member.member());
    var cursor = new DecodedCursor(Map.of(topic, StepFunction.flat(position)), issuer);
    var commit = new Commit(GROUP, member.member(), member.token(), cursor, false, List.of(ends));
    return new RawClient(cluster).send(cluster.coordinatorOf("billing"), commit);
  }
}
