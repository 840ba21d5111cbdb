package dev.keel.lab.cluster.scenario.reading;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.scenario.fixture.OpenStream;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeRequest.ConfirmFetches;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One story for each rule that lets a writer deliver without asking. */
@SuppressWarnings("FutureReturnValueIgnored") // A held answer is a future of a future.
class PermitTest extends PermitFixture {
  /** The ways in which a client can come to know of a token. */
  enum Sight {
    JOIN,
    SYNC,
    DESCRIBE,
    GUESSED_COMMIT
  }

  @Test
  void aDeliveryAtTheTailAsksNobody() {
    List<Transmission> verdicts = new ArrayList<>();
    answers.onEachTo(ConfirmFetches.class, verdicts::add);
    var stream = streamWithPermit();

    for (String value : List.of("a1", "a2", "a3")) {
      cluster.publish(topic, value);
      assertThat(stream.awaitValue(value)).endsWith(value);
    }

    assertThat(verdicts).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void aNewGenerationEndsPermitsBeforeItIsShown(Sight sight) {
    var stream = streamWithPermit();

    slowDownRevocations();
    see(sight, newGeneration());

    assertIsFenced(stream);
  }

  @ParameterizedTest
  @EnumSource
  void aNewTermEndsPermitsBeforeItIsShown(Sight sight) {
    var stream = streamWithPermit();

    slowDownRevocations();
    see(sight, newTerm());

    assertIsFenced(stream);
  }

  @Test
  void aJoinEndsPermitsBeforeItShowsTheGenerationThatItMade() {
    var stream = streamWithPermit();

    slowDownRevocations();
    see(Sight.JOIN, token);

    assertIsFenced(stream);
  }

  @Test
  void aCoordinatorThatIsCutOffWhileItRevokesSendsItsCallersOn() {
    streamWithPermit();
    newGeneration();
    var held = answers.holdNextTo(VnodeRequest.RevokePermits.class, A_WHILE);
    var answer = probe.send(coordinator, new GroupRequest.DescribeGroup(holder.group()));
    cluster.await(held);

    cluster.isolate(coordinator);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(answer).isCompletedExceptionally();
  }

  @Test
  void aGuessedGenerationFetchesNothingWhileOldPermitsStand() {
    var stream = streamWithPermit();
    slowDownRevocations();

    assertThat(new OpenStream(cluster, segment, holder, newGeneration(), WIDE).awaitServed())
        .isTrue();

    assertIsFenced(stream);
  }

  @Test
  void aGuessedTermFetchesNothingWhileOldPermitsStand() {
    var stream = streamWithPermit();
    slowDownRevocations();

    assertThat(new OpenStream(cluster, segment, holder, newTerm(), WIDE).awaitServed()).isTrue();

    assertIsFenced(stream);
  }

  @Test
  @Reaches(Mark.REVOCATION_SEALS_OUT_A_WRITER)
  void aWriterThatCannotBeToldIsSealedOutFirst() {
    var stream = streamWithPermit();
    cluster
        .world()
        .partition(
            List.of(writer.machine()),
            List.of(cluster.leaderFor(topic).machine(), cluster.coordinatorOf(group).machine()));
    cluster.await(probe.produce(segment, 0, 1, "a1"));
    assertThat(stream.awaitValue("a1")).containsExactly("a1");

    join();

    var late = probe.produce(segment, 1, 2, "a2");
    assertThat(stream.awaitValue("a2")).containsExactly("a1");
    assertThat(cluster.awaitFailure(late).code()).isEqualTo(ErrorCode.MOVED);
  }

  /** The topic's vnode cannot tell these two from dead ones, and can fence only the third. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  @Reaches(Mark.REVOCATION_SEALS_OUT_A_WRITER)
  void aWriterThatKeepsOneFollowerDeliversNothingByPermitOnceTheOtherIsFenced(int fenced) {
    var stream = streamWithPermit();
    cutOffAllBut(fenced);

    join();

    assertIsFenced(stream);
  }

  @Test
  @Reaches(Mark.REVOCATION_SEALS_OUT_A_WRITER)
  void norDoesOneThatHasDroppedTheFencedFollower() {
    var stream = streamWithPermit();
    cutOffAllBut(0);
    var dropFollower =
        new DataRequest.DropFollower(segment.id(), segment.placement().followers().getFirst());
    // The vnode must not hear of it. Cutting the writer off from its relays too would leave it in a
    // minority.
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(writer.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof Request.Relay<?> relay
                  && relay.request() instanceof TopicRequest.ReplaceFollower) {
                sent.hold(Duration.ofMinutes(1));
              }
            });
    cluster.await(RawClient.posingAsBroker(cluster).send(writer, dropFollower));

    join();

    assertIsFenced(stream);
  }

  @Test
  void aSlowFollowerDoesNotHoldUpADelivery() {
    var stream = streamWithPermit();
    Duration slow = A_WHILE.dividedBy(2);
    keepersOf(segment).getLast().machine().drive().setUsualFlush(slow, slow);

    cluster.await(probe.produce(segment, 0, 1, "a1"));
    cluster.runFor(slow.dividedBy(2));

    assertThat(stream.values()).containsExactly("a1");
  }

  @Test
  @Reaches(Mark.REVOCATION_OVERTAKES_A_GRANT)
  void aRevocationOvertakesAGrantInFlight() {
    var held = answers.holdNextTo(ConfirmFetches.class, A_WHILE);
    var stream = new OpenStream(cluster, segment, holder, token, WIDE);
    var arrival = cluster.await(held);

    join();

    assertThat(arrival).isNotDone();
    assertThat(stream.awaitServed()).isTrue();
    assertIsFenced(stream);
  }

  @Test
  void aWriterThatHasStoppedReleasesNothingByPermit() {
    var stream = new OpenStream(cluster, segment, holder, token, 1);
    assertThat(stream.awaitServed()).isTrue();
    cluster.publish(topic, "a1");
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(
                cluster.leaderFor(topic),
                new TopicRequest.Roll(new TopicName(topic), segment.id())));
    assertThat(cluster.writerOf(topic)).as("the writer that will be told").isNotEqualTo(writer);

    join();
    stream.grant(WIDE);

    assertThat(stream.awaitValue("a1")).isEmpty();
  }

  @Test
  void aGroupThatIsMadeAgainInheritsNoPermits() {
    var stream = streamWithPermit();
    cluster.await(calls.leave(idler));
    cluster.await(calls.leave(holder));

    cluster.await(
        probe.send(
            cluster.coordinatorOf(group),
            new GroupRequest.DeleteGroup(holder.group(), token.generation().next().next())));
    joinForAnotherTopic();

    assertIsFenced(stream);
  }

  @Test
  void norDoesOneWhoseDeletionCameOnTheHeelsOfTheLastLeave() {
    cluster.await(calls.leave(idler));
    var last = cluster.await(calls.heartbeat(holder)).token();
    var stream = new OpenStream(cluster, segment, holder, last, WIDE);
    assertThat(stream.awaitServed()).isTrue();
    var coordinator = cluster.coordinatorOf(group);
    var delete = new GroupRequest.DeleteGroup(holder.group(), last.generation().next());

    var unused = probe.send(coordinator, new GroupRequest.Leave(holder.group(), holder.member()));
    cluster.awaitAnswer(() -> probe.send(coordinator, delete), deleted -> true);
    joinForAnotherTopic();

    assertIsFenced(stream);
  }

  @Test
  void aSplitIsNoticedThoughTheFirstWordOfItComesToNothing() {
    var held = answers.holdNextTo(TopicRequest.GetLayout.class, A_WHILE);
    cluster.await(
        probe.send(
            cluster.coordinatorOf(group),
            new GroupRequest.ReportLag(holder.group(), new TopicName(topic))));
    var oldLayout = cluster.await(held);
    cluster.await(cluster.admin().split(topic, Bytes.EMPTY));
    cluster.publish(topic, "a1");
    long hash = KeyRange.hash(Bytes.utf8("a"));
    var half =
        cluster.describe(topic).ranges().stream()
            .filter(range -> range.keys().contains(hash))
            .findFirst()
            .orElseThrow();
    var stream = new OpenStream(cluster, half, holder, token, WIDE);
    assertThat(stream.awaitServed()).isTrue();
    assertThat(oldLayout).isNotDone();
    cluster.runFor(A_WHILE);

    cluster.publish(topic, "a2");
    cluster.runFor(A_WHILE);

    assertThat(cluster.await(calls.heartbeat(holder)).token().isAfter(token)).isTrue();
  }

  @Test
  void aCommitThatNeedsNoRoundStillWaitsForTheRevocation() {
    cluster.publish(topic, "a1", "a2");
    var one = cluster.await(calls.fetch(new FetchRequest(holder, token, null, 1, A_WHILE, false)));
    var two =
        cluster.await(
            calls.fetch(new FetchRequest(holder, token, one.cursor(), 1, A_WHILE, false)));
    var stream = streamWithPermit();
    slowDownRevocations();
    cluster.await(calls.commit(holder, token, one.cursor(), false)); // It proves the term.

    cluster.await(calls.commit(holder, newGeneration(), two.cursor(), false));

    cluster.await(probe.produce(segment, 0, 1, "late"));
    assertThat(stream.awaitValue("late")).doesNotContain("late");
  }

  @Test
  void aQuickTopicDoesNotAnswerForASlowOneOfTheSameVnode() {
    var ring = cluster.await(cluster.admin().view()).map().ring();
    String quick =
        firstName(
            "departures",
            name ->
                ring.ownerOf(name).equals(ring.ownerOf(topic))
                    && !cluster
                        .withDisk(
                            cluster.createTopic(name).ranges().getFirst().placement().writer())
                        .equals(writer));
    var both = cluster.await(calls.join(group, List.of(quick), Start.EARLIEST));
    var stream = new OpenStream(cluster, segment, holder, both.token(), WIDE);
    assertThat(stream.awaitServed()).isTrue();
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.to().equals(writer.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof DataRequest.DropPermits) {
                sent.hold(A_WHILE);
              }
            });

    join();

    assertIsFenced(stream);
  }

  /** Changes the generation without anyone being shown it, and guesses the token. */
  private FencingToken newGeneration() {
    cluster.await(calls.leave(idler));
    return new FencingToken(token.term(), token.generation().next());
  }

  /** The same for the term, as soon as it has been won: its revocations begin unasked. */
  private FencingToken newTerm() {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    VnodeId vnode = map.ring().ownerOf(group);
    SimBroker survivor =
        requireNonNull(map.replicaSets().get(vnode)).hosts().stream()
            .map(host -> cluster.withDisk(host.disk()))
            .filter(replica -> !replica.equals(coordinator))
            .findFirst()
            .orElseThrow();
    coordinator.machine().kill();
    LeaderHint successor =
        cluster
            .await(probe.send(survivor, new Request.FindLeader(vnode, token.term(), List.of())))
            .leader();
    coordinator = cluster.withDisk(successor.leader());
    Term term = successor.term();
    assertThat(term.isAfter(token.term())).isTrue();
    return new FencingToken(term, token.generation());
  }

  /** Word is slow to reach the writer, so a coordinator that did not wait for it is found out. */
  private void slowDownRevocations() {
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof DataRequest.DropPermits) {
                sent.hold(A_WHILE);
              }
            });
  }

  private void see(Sight sight, FencingToken guess) {
    FencingToken seen =
        switch (sight) {
          case JOIN -> join().token();
          case SYNC -> cluster.await(calls.heartbeat(holder)).token();
          case DESCRIBE ->
              cluster
                  .await(probe.send(coordinator, new GroupRequest.DescribeGroup(holder.group())))
                  .token();
          case GUESSED_COMMIT ->
              cluster.await(calls.commit(holder, guess, null, false).thenApply(done -> guess));
        };
    assertThat(seen.isAfter(token)).isTrue();
  }

  private void joinForAnotherTopic() {
    cluster.createTopic("departures");
    cluster.await(calls.join(group, List.of("departures"), Start.EARLIEST));
  }
}
