package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.access.EndSigner;
import dev.keel.client.Start;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.Notice.Subscribe.MemberToken;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.runtime.access.Authenticator;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cursor's checksum proves nothing of who made it, so its size is anyone's choice. */
class HugeCursorTest {
  private static final GroupName GROUP = new GroupName("billing");
  private static final int MOST_STEPS = 16_384;

  /** About as far as one commit can go on a signed end. High positions take the most bytes. */
  private static final long FAR = Segment.MAX_RECORDS / 2;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final RawClient probe = new RawClient(cluster);
  private final SimBroker coordinator = cluster.coordinatorOf(GROUP.value());

  @Test
  void commitsCannotCutTheCommittedCursorEverFiner() {
    TopicDescription topic = cluster.createTopic("arrivals");
    Assignment member = join(List.of(topic), StartPosition.EARLIEST);

    cluster.await(commit(member, topic, comb(MOST_STEPS, 0, FAR)));
    for (int shift = 1; shift < 100; shift++) {
      Failure failure =
          cluster.awaitFailure(commit(member, topic, comb(MOST_STEPS, shift, FAR + shift)));
      assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_CURSOR);
    }
  }

  @Test
  void aGroupAsLargeAsItsVnodeAllowsIsSavedAndRestored() {
    List<TopicDescription> topics = createTopics(48);
    Assignment member = join(topics, StartPosition.EARLIEST);
    StepFunction positions = comb(MOST_STEPS, 0, FAR);
    topics.subList(0, 47).forEach(topic -> cluster.await(commit(member, topic, positions)));
    assertThat(cluster.awaitFailure(commit(member, topics.getLast(), positions)).code())
        .isEqualTo(ErrorCode.OVERLOADED);

    cluster.brokers().forEach(SimBroker::restart);

    SimBroker successor = cluster.coordinatorOf(GROUP.value());
    Join another = new Join(GROUP, 2, List.of(topics.getFirst().name()), StartPosition.EARLIEST);
    cluster.runFor(Member.SESSION_TIMEOUT.plusSeconds(1));
    assertThat(new RawClient(cluster).join(successor, another).topics())
        .extracting(Assignment.TopicAssignment::committed)
        .containsExactly(positions.max(StepFunction.ZERO));
  }

  @Test
  void aJoinDoesNotSendItsWholeCursorToEveryTopic() {
    List<TopicDescription> topics = createTopics(40);
    topics.forEach(topic -> cluster.publish(topic.name().value(), "a1"));
    Map<TopicId, StepFunction> positions = new LinkedHashMap<>();
    topics.forEach(topic -> positions.put(topic.id(), comb(1000, 0, 1).max(StepFunction.ZERO)));
    DecodedCursor cursor = new DecodedCursor(positions, null);
    long before = coordinator.machine().bytesSent();

    join(topics, new StartPosition.From(cursor));

    // A copy for each follower, and one in the answer.
    assertThat(coordinator.machine().bytesSent() - before)
        .isLessThan(5L * cursor.toString().length());
  }

  @Test
  void aCursorCutTooFineIsRefusedWhereverItIsShown() {
    TopicDescription topic = cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    SimBroker leader = cluster.leaderFor("arrivals");
    StepFunction from = comb(MOST_STEPS + 2, 0, 1).max(StepFunction.ZERO);
    StartPosition start = new StartPosition.From(new DecodedCursor(Map.of(topic.id(), from), null));

    assertThat(
            List.of(
                probe.send(leader, new Locate(topic.name(), topic.id(), from, List.of())),
                probe.send(leader, new MeasureLag(topic.name(), topic.id(), from)),
                probe.send(coordinator, new Join(GROUP, 1, List.of(topic.name()), start)),
                probe.follow(topic.ranges().getFirst(), from, null)))
        .extracting(attempt -> cluster.awaitFailure(attempt).code())
        .containsOnly(ErrorCode.INVALID_CURSOR);
  }

  @Test
  void aReaderIsToldOfACursorBeyondTheLastRecord() {
    TopicId topic = cluster.createTopic("arrivals").id();
    cluster.publish("arrivals", "a1");
    Start start = Start.from(new DecodedCursor(Map.of(topic, StepFunction.flat(2)), null));

    var reader = cluster.await(cluster.client().read("arrivals", start));

    assertThat(cluster.awaitFailure(reader.poll(10, Duration.ofSeconds(1))).code())
        .isEqualTo(ErrorCode.INVALID_CURSOR);
  }

  @Test
  void largeClaimsDoNotKeepAnotherMembersBatchFromBeingConfirmed() {
    TopicDescription topic = cluster.createTopic("arrivals");
    Segment segment = topic.ranges().getFirst();
    Assignment member = join(List.of(topic), StartPosition.LATEST);
    MemberToken memberToken =
        new MemberToken(new MemberRef(GROUP, member.member()), member.token());
    var honest = probe.follow(segment, StepFunction.ZERO, memberToken);
    StepFunction ragged = comb(MOST_STEPS, 0, 0);
    for (int i = 0; i < 12; i++) {
      RawClient hostile = new RawClient(cluster);
      for (int stream = 0; stream < 16; stream++) {
        var unused = hostile.follow(segment, ragged, memberToken);
      }
      cluster.runFor(Duration.ofMillis(100));
    }

    cluster.publish("arrivals", "a1");

    assertThat(cluster.await(honest).runs()).hasSize(1);
  }

  @Test
  void aConnectionsStreamsAreBoundedByTheSizeOfTheirCursors() {
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    cluster.publish("arrivals", "a1");
    StepFunction ragged = comb(MOST_STEPS, 0, 1);
    for (int i = 0; i < 64; i++) {
      var unused = probe.follow(segment, ragged, null);
    }

    assertThat(cluster.awaitFailure(probe.follow(segment, ragged, null)).code())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  /** Has {@code value} at single keys, evenly spread, and is absent between them. */
  private static StepFunction comb(int steps, int shift, long value) {
    StepFunction.Builder comb = new StepFunction.Builder();
    long teeth = steps / 2;
    for (long tooth = 0; tooth < teeth; tooth++) {
      long key = tooth * (KeyRange.SPACE / teeth) + shift;
      comb.add(key, key + 1, value);
    }
    return comb.build();
  }

  private List<TopicDescription> createTopics(int count) {
    return IntStream.range(0, count).mapToObj(i -> cluster.createTopic("topic-" + i)).toList();
  }

  private Assignment join(List<TopicDescription> topics, StartPosition start) {
    List<TopicName> names = topics.stream().map(TopicDescription::name).toList();
    return cluster.await(probe.send(coordinator, new Join(GROUP, 1, names, start)));
  }

  private CompletableFuture<Done> commit(
      Assignment member, TopicDescription topic, StepFunction to) {
    DecodedCursor cursor =
        new DecodedCursor(
            Map.of(topic.id(), to),
            new DecodedCursor.Issuer(GROUP, member.token().generation(), member.member()));
    // As from a topic that has grown that far. The cluster has no access tokens, and so no secret.
    SignedEnd end =
        new EndSigner(Authenticator.disabled()).sign(topic.id(), KeyRange.ALL, to.highest());
    return probe.send(
        coordinator,
        new Commit(GROUP, member.member(), member.token(), cursor, false, List.of(end)));
  }
}
