package dev.keel.lab.cluster.scenario.groups;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConsumerTest {
  private static final Duration A_WHILE = Duration.ofSeconds(3);
  private static final String[] EIGHT_KEYS = {"a1", "b1", "c1", "d1", "e1", "f1", "g1", "h1"};

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient client = cluster.newClient();

  @BeforeEach
  void createTheTopic() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(16));
  }

  @Test
  void keysAreHandedOverOnlyOnceTheirRecordsAreCommitted() {
    cluster.publish("arrivals", EIGHT_KEYS);
    var first = join(client, "arrivals");
    assertThat(poll(first).records()).hasSize(8);
    var second = join(cluster.newClient(), "arrivals");

    var asked = poll(first);
    assertThat(asked.revoking()).isTrue();
    assertThat(poll(second).records()).isEmpty();
    cluster.await(first.commit(asked.cursor()));
    cluster.publish("arrivals", "a2", "b2", "c2", "d2", "e2", "f2", "g2", "h2");
    cluster.runFor(A_WHILE);

    var both = new ArrayList<>(valuesOf(poll(second).records()));
    assertThat(both).isNotEmpty();
    both.addAll(valuesOf(poll(first).records()));
    assertThat(both).containsExactlyInAnyOrder("a2", "b2", "c2", "d2", "e2", "f2", "g2", "h2");
  }

  @Test
  void aMemberThatLostItsPlaceCannotCommitWhatItWasGivenBefore() {
    cluster.publish("arrivals", "a1");
    var member = join(client, "arrivals");
    var given = poll(member);
    client.machine().pause();
    cluster.runFor(Member.SESSION_TIMEOUT.plus(A_WHILE));
    client.machine().resume();

    assertThat(cluster.awaitFailure(member.commit(given.cursor())).code())
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER);
    cluster.runFor(A_WHILE);
    assertThat(cluster.awaitFailure(member.commit(given.cursor())))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.UNKNOWN_MEMBER, Outcome.REFUSED);
    var again = poll(member);
    assertThat(again.restarted()).isTrue();
    assertThat(valuesOf(again.records())).containsExactly("a1");
  }

  @Test
  void aMemberCommitsThroughAFailoverAndIsGivenNothingTwice() {
    cluster.publish("arrivals", "a1");
    var member = join(client, "arrivals");
    var given = poll(member);

    cluster.coordinatorOf("billing").machine().kill();
    cluster.await(member.commit(given.cursor()));
    cluster.publish("arrivals", "a2");

    var next = poll(member);
    assertThat(next.restarted()).isFalse();
    assertThat(valuesOf(next.records())).containsExactly("a2");
  }

  @Test
  void aCommitThatIsNeverAnsweredIsUnknown() {
    cluster.publish("arrivals", "a1");
    var member = join(client, "arrivals");
    var given = poll(member);
    cluster.brokers().forEach(broker -> cluster.world().cut(broker.machine(), client.machine()));

    assertThat(cluster.awaitFailure(member.commit(given.cursor())).outcome())
        .isEqualTo(Outcome.UNKNOWN);
    assertThat(uncommitted()).isEmpty();
  }

  @Test
  void aCommitNeverCoversTheRecordsOfACancelledPoll() {
    var member = join(client, "arrivals");
    member.poll(10, A_WHILE).cancel(false);
    cluster.publish("arrivals", "a1");
    cluster.runFor(A_WHILE);

    var next = poll(member);
    cluster.await(member.commit(next.cursor()));

    assertThat(valuesOf(next.records())).containsExactly("a1");
  }

  @Test
  void aFollowerIsGivenEachDeliveryUntilItWantsNoMore() {
    var member = join(client, "arrivals");
    var given = new ArrayList<String>();
    var over =
        member.follow(
            1,
            A_WHILE,
            delivery -> {
              given.addAll(valuesOf(delivery.records()));
              return given.size() < 2 ? Optional.of(A_WHILE) : Optional.empty();
            });
    cluster.publish("arrivals", "a1", "a2", "a3");

    cluster.await(over);

    assertThat(given).containsExactly("a1", "a2");
    assertThat(valuesOf(poll(member).records())).containsExactly("a3");
  }

  @Test
  void aFollowerThatIsCancelledOrThrowsLosesNoLaterRecord() {
    var member = join(client, "arrivals");
    var cancelled = member.follow(1, A_WHILE, delivery -> Optional.of(Duration.ofMinutes(1)));
    cluster.runFor(A_WHILE.multipliedBy(2));
    cancelled.cancel(false);
    cluster.publish("arrivals", "a1", "a2");
    cluster.runFor(A_WHILE);

    var thrown =
        member.follow(
            1,
            A_WHILE,
            delivery -> {
              throw new IllegalStateException(valuesOf(delivery.records()).toString());
            });
    cluster.runFor(A_WHILE);

    assertThat(thrown.exceptionNow()).hasMessage("[a1]");
    assertThat(valuesOf(poll(member).records())).containsExactly("a2");
  }

  /** Kotlin and Scala allow that. */
  @Test
  void aFollowerThatThrowsACheckedExceptionFailsOnlyItself() {
    var member = join(client, "arrivals");
    var checked = new IOException();

    var thrown = member.follow(1, Duration.ZERO, delivery -> throwUnchecked(checked));
    cluster.runFor(A_WHILE);

    assertThat(thrown.exceptionNow()).isSameAs(checked);
    cluster.await(client.keel().producer().send("arrivals", "a", "a1"));
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> Optional<Duration> throwUnchecked(Throwable thrown)
      throws T {
    throw (T) thrown;
  }

  @Test
  void aCancelledJoinLeavesNoMemberHoldingKeys() {
    client.keel().join("billing", List.of("arrivals"), Start.EARLIEST).cancel(false);
    cluster.runFor(A_WHILE);
    cluster.publish("arrivals", EIGHT_KEYS);

    assertThat(poll(join(cluster.newClient(), "arrivals")).records()).hasSize(8);
  }

  @Test
  void aMemberCannotCommitAnothersCursor() {
    var first = join(client, "arrivals");
    var second = join(client, "arrivals");
    cluster.publish("arrivals", EIGHT_KEYS);
    cluster.runFor(A_WHILE);
    var given = poll(first);
    assertThat(given.records()).isNotEmpty();

    assertThat(cluster.awaitFailure(second.commit(given.cursor())))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.INVALID_CURSOR, Outcome.REFUSED);
  }

  @Test
  void aNewGenerationDoesNotDelayTheRecordsOfAMemberWhoseKeysStay() {
    cluster.createTopic("departures");
    var member = join(client, "arrivals");
    poll(member);
    join(cluster.newClient(), "departures");
    cluster.runFor(A_WHILE);

    for (char key = 'a'; key <= 'z'; key++) {
      cluster.publish("arrivals", key + "1");
      var delivery = cluster.await(member.poll(10, Duration.ofMillis(50)));
      assertThat(valuesOf(delivery.records())).containsExactly(key + "1");
    }
  }

  @Test
  void aBusyTopicDoesNotHideThatAnotherHasFailed() {
    cluster.createTopic("departures");
    var member = join(client, "arrivals", "departures");
    poll(member);
    cluster.await(cluster.admin().deleteTopic("departures"));
    cluster.runFor(A_WHILE);
    cluster.publish("arrivals", "a1");
    cluster.runFor(A_WHILE);

    assertThat(cluster.awaitFailure(member.poll(10, A_WHILE)).code())
        .isEqualTo(ErrorCode.NO_SUCH_TOPIC);
    assertThat(valuesOf(poll(member).records())).containsExactly("a1");
  }

  @Test
  void aTopicMadeAgainIsReadFromItsBeginning() {
    cluster.publish("arrivals", "a1");
    var member = join(client, "arrivals");
    var old = poll(member);
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a2");

    var fresh =
        cluster.awaitAnswer(() -> member.poll(10, A_WHILE), given -> !given.records().isEmpty());

    assertThat(valuesOf(fresh.records())).containsExactly("a2");
    assertThat(cluster.awaitFailure(member.commit(old.cursor())).isRefusal()).isTrue();
  }

  @Test
  void closingTheClientWaitsForAMemberThatHasBegunToLeave() {
    var member = join(client, "arrivals");
    cluster.coordinatorOf("billing").machine().kill();

    member.close();
    cluster.await(client.keel().shutDown());

    assertThat(cluster.await(cluster.admin().describeGroup("billing")).description().members())
        .isEmpty();
  }

  @Test
  void keysThatWentAndCameBackBetweenTwoSyncsResumeFromTheCommittedCursor() {
    var member = join(client, "arrivals");
    var released = new AtomicBoolean();
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(client.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call) {
                if (call.request() instanceof GroupRequest.Commit commit && commit.release()) {
                  released.set(true);
                } else if (call.request() instanceof GroupRequest.Sync && released.get()) {
                  sent.hold(Duration.ofMillis(700));
                }
              }
            });
    var visitor = join(cluster.newClient(), "arrivals");
    cluster.runUntil(released::get);
    cluster.publish("arrivals", EIGHT_KEYS);
    var theirs = poll(visitor);
    cluster.await(visitor.commit(theirs.cursor()));
    cluster.await(visitor.leave());
    cluster.runFor(A_WHILE);

    assertThat(valuesOf(poll(member).records()))
        .doesNotContainAnyElementsOf(valuesOf(theirs.records()));
  }

  private GroupConsumer join(SimClient through, String... topics) {
    return cluster.await(through.keel().join("billing", List.of(topics), Start.EARLIEST));
  }

  private Delivery poll(GroupConsumer member) {
    return cluster.await(member.poll(100, A_WHILE));
  }

  private List<String> uncommitted() {
    Cursor committed = cluster.await(cluster.admin().describeGroup("billing")).committed();
    return cluster.readValues("arrivals", Start.parse(committed.toString()));
  }
}
