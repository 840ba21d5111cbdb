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
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator sees positions and not records, so it can misjudge a committed cursor. */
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
  @ExpectedToFail(bug = 105, with = "lag", cases = 2)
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

  private CompletableFuture<Done> commit(Assignment member, long position, SignedEnd... ends) {
    var issuer = new DecodedCursor.Issuer(GROUP, member.token().generation(), member.member());
    var cursor = new DecodedCursor(Map.of(topic, StepFunction.flat(position)), issuer);
    var commit = new Commit(GROUP, member.member(), member.token(), cursor, false, List.of(ends));
    return new RawClient(cluster).send(cluster.coordinatorOf("billing"), commit);
  }
}
