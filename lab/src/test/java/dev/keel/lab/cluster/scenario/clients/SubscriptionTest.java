package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.keel.client.ClientOptions;
import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.GroupInfo;
import dev.keel.client.ReadRecord;
import dev.keel.client.RecordHandler;
import dev.keel.client.Start;
import dev.keel.client.SubscribeOptions;
import dev.keel.client.Subscriber;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Header;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.keys.KeyRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first letter of a record's value is its key. */
class SubscriptionTest {
  private static final List<String> ARRIVALS = List.of("arrivals");
  private static final SubscribeOptions DEFAULT = SubscribeOptions.DEFAULT;
  private static final SubscribeOptions DEAD_LETTERS = DEFAULT.withDeadLetter("dead", 3);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient worker = cluster.newClient();
  private final List<String> attempts = new ArrayList<>();
  private final CompletableFuture<Done> unblock = new CompletableFuture<>();

  @BeforeEach
  void createTheTopic() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(4));
  }

  @Test
  void aBlockedHandlerHoldsBackItsOwnKeyAndTheCommit() {
    cluster.publish("arrivals", "a1", "a2", "b1", "b2");
    subscribe(DEFAULT, blockingOn("a1"));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(attempts).containsExactlyInAnyOrder("a1", "b1", "b2");
    assertThat(uncommitted()).contains("a1", "a2");

    unblock.complete(Done.DONE);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(attempts).hasSize(4).endsWith("a2");
    assertThat(uncommitted()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExceptionThatCannotBePrintedIsAFailureLikeAnyOther(boolean ownToString) {
    cluster.createTopic("dead");
    cluster.publish("arrivals", "a1");
    var unprintable =
        new IllegalStateException() {
          @Override
          public String getMessage() {
            throw new ExceptionInInitializerError();
          }

          @Override
          public String toString() {
            return ownToString ? "no tariff" : super.toString();
          }
        };

    subscribe(DEAD_LETTERS, value -> CompletableFuture.failedFuture(unprintable));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(attempts).hasSize(3);
    assertThat(cluster.readValues("dead", Start.EARLIEST)).containsExactly("a1");
  }

  /** Seeds 1520, 2780, 12440 and 16876 once waited up to 8 s here. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBlockedHandlerDoesNotHoldUpAnotherMembersKeysThatAreMergedWithItsOwn(boolean inLowerHalf) {
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(2));
    String slow = keyIn(inLowerHalf);
    String healthy = keyIn(!inLowerHalf);
    subscribe(DEFAULT, blockingOn(slow + 1));
    subscribe(cluster.newClient().keel(), DEFAULT, blockingOn(slow + 1));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.publish("arrivals", slow + 1);
    cluster.runUntil(() -> !attempts.isEmpty());

    cluster.await(cluster.admin().alterTopic("arrivals", settings -> settings.withMinRanges(1)));
    assertThat(cluster.await(cluster.admin().merge("arrivals", Bytes.utf8(slow))).ranges())
        .hasSize(1);
    cluster.publish("arrivals", slow + 2, healthy + 1);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(attempts).containsExactly(slow + 1, healthy + 1);

    unblock.complete(Done.DONE);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(attempts).containsExactly(slow + 1, healthy + 1, slow + 2);
    assertThat(uncommitted()).isEmpty();
  }

  @Test
  void noMoreHandlersRunThanTheConcurrency() {
    cluster.publish("arrivals", "a1", "b1", "c1", "d1", "e1", "f1");
    subscribe(DEFAULT.withConcurrency(2), value -> attempts.size() == 1 ? done() : unblock);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(attempts).hasSize(3);
  }

  @Test
  void aRecordThatKeepsFailingGoesToTheDeadLetterTopicAndItsKeyCarriesOn() {
    cluster.createTopic("dead");
    cluster.publish("arrivals", "a1", "a2");
    subscribe(DEAD_LETTERS, failingOn("a1"));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(attempts).containsExactly("a1", "a1", "a1", "a2");
    assertThat(uncommitted()).isEmpty();
    ReadRecord original = cluster.read("arrivals", Start.EARLIEST).records().getFirst();
    List<ReadRecord> dead = cluster.read("dead", Start.EARLIEST).records();
    assertThat(SimCluster.valuesOf(dead)).containsExactly("a1");
    assertThat(dead.getFirst().headers())
        .containsExactly(
            entry("keel-topic", "arrivals"),
            entry("keel-id", original.id().toString()),
            entry("keel-group", "billing"),
            entry("keel-error", "java.lang.IllegalStateException: no tariff"));
  }

  @Test
  void aDeadLetterKeepsItsNullValueItsHeadersAndItsEventTime() {
    cluster.createTopic("dead");
    var headers = List.of(new Header("t", Bytes.wrap(new byte[] {-1})), new Header("t", null));
    var sent = NewRecord.tombstoneOf(Bytes.utf8("a")).withHeaderList(headers).withEventTime(7);
    cluster.await(cluster.client().producer().send("arrivals", sent));
    subscribe(DEAD_LETTERS, failingOn(""));
    cluster.runFor(Duration.ofSeconds(3));

    ReadRecord dead = cluster.read("dead", Start.EARLIEST).records().getFirst();
    assertThat(dead.headerList()).hasSize(6).startsWith(headers.toArray(Header[]::new));
    assertThat(dead.toNewRecord().withHeaderList(headers)).isEqualTo(sent);
  }

  @Test
  void aRecordThatTheDeadLetterTopicDoesNotTakeIsNotCommitted() {
    cluster.createTopic("dead");
    subscribe(DEAD_LETTERS, failingOn("a1"));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.await(cluster.admin().deleteTopic("dead"));
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(uncommitted()).containsExactly("a1");

    cluster.createTopic("dead");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(uncommitted()).isEmpty();
    assertThat(cluster.readValues("dead", Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void withoutADeadLetterTopicARecordIsNeverPassedOver() {
    cluster.publish("arrivals", "a1", "a2");
    subscribe(DEFAULT, failingOn("a1"));
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(attempts).containsOnly("a1").hasSizeBetween(10, 20);
    assertThat(uncommitted()).containsExactly("a1", "a2");
  }

  @Test
  void aSlowHandlerWithABacklogReleasesItsKeysInTimeAndNothingIsHandledTwice() {
    String[] values =
        IntStream.range(0, 2_000)
            .mapToObj(i -> (char) ('a' + i % 20) + "" + i)
            .toArray(String[]::new);
    cluster.publish("arrivals", values);
    subscribe(DEFAULT.withConcurrency(2), taking(worker, Duration.ofMillis(50)));
    cluster.runFor(Duration.ofSeconds(15));

    SimClient second = cluster.newClient();
    subscribe(second.keel(), DEFAULT, taking(second, Duration.ofMillis(50)));
    cluster.runUntil(() -> new HashSet<>(attempts).size() == values.length);

    assertThat(attempts).hasSize(values.length);
  }

  @Test
  void aMemberWhoseHandlerHangsLosesItsKeysAndDropsWhatItHadFetched() {
    cluster.publish("arrivals", "a1", "a2");
    subscribe(impatientClient(), DEFAULT, blockingOn("a1"));
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(members()).isZero();

    subscribe(cluster.client(), DEFAULT, value -> done());
    cluster.runFor(Duration.ofSeconds(3));
    unblock.complete(Done.DONE);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(attempts).containsExactly("a1", "a1", "a2");
    assertThat(members()).isEqualTo(2);
  }

  @Test
  void aKeysBacklogMayTakeLongerThanThePollInterval() {
    String[] backlog = IntStream.range(0, 16).mapToObj(i -> "a" + i).toArray(String[]::new);
    cluster.publish("arrivals", backlog);
    subscribe(impatientClient(), DEFAULT, taking(worker, Duration.ofSeconds(4)));
    cluster.runFor(Duration.ofSeconds(70));

    assertThat(attempts).containsExactly(backlog);
    assertThat(uncommitted()).isEmpty();
  }

  @Test
  void soMayTheAttemptsBeforeTheDeadLetterTopic() {
    cluster.createTopic("dead");
    cluster.publish("arrivals", "a1");
    subscribe(impatientClient(), DEFAULT.withDeadLetter("dead", 30), failingOn("a1"));
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(attempts).hasSize(30);
    assertThat(uncommitted()).isEmpty();
  }

  @Test
  void aConsumerThatStopsPollingLeavesUntilItsNextPoll() {
    cluster.publish("arrivals", "a1");
    GroupConsumer member =
        cluster.await(impatientClient().join("billing", ARRIVALS, Start.EARLIEST));
    Delivery first = cluster.await(member.poll(10, Duration.ofSeconds(1)));
    assertThat(cluster.await(member.poll(10, Duration.ofSeconds(12))).restarted()).isFalse();
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(members()).isOne();

    cluster.runFor(Duration.ofSeconds(2).plus(Member.HEARTBEAT_PERIOD));
    assertThat(members()).isZero();
    assertThat(cluster.awaitFailure(member.commit(first.cursor())).code())
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER);

    assertThat(cluster.await(member.poll(10, Duration.ZERO)).restarted()).isTrue();
    assertThat(SimCluster.valuesOf(cluster.await(member.poll(10, Duration.ofSeconds(5))).records()))
        .containsExactly("a1");
  }

  @Test
  void shuttingDownFinishesTheFetchedRecordsAndCommitsThem() {
    cluster.publish("arrivals", "a1", "a2");
    Subscriber subscription = subscribe(DEFAULT, taking(worker, Duration.ofSeconds(1)));
    cluster.runUntil(() -> !attempts.isEmpty());

    cluster.await(worker.keel().shutDown());

    assertThat(subscription.ended()).isCompleted();
    assertThat(attempts).containsExactly("a1", "a2");
    assertThat(uncommitted()).isEmpty();
    assertThat(members()).isZero();
  }

  @Test
  void inAnOutageAClientStillClosesWithinNineSeconds() {
    cluster.publish("arrivals", "a1", "a2");
    Subscriber subscription = subscribe(DEFAULT, taking(worker, Duration.ofSeconds(1)));
    cluster.runUntil(() -> !attempts.isEmpty());
    cluster.brokers().stream().limit(2).forEach(broker -> broker.machine().cutPower());
    cluster.runFor(Duration.ofSeconds(2));

    var closed = worker.keel().shutDown();
    cluster.runFor(Duration.ofMillis(9_010));

    assertThat(closed).isCompleted();
    assertThat(subscription.ended()).isDone();
  }

  @Test
  void aStopThatOutlastsAHandlerLeavesItsRecordUncommitted() {
    cluster.publish("arrivals", "a1", "a2");
    Subscriber subscription = subscribe(DEFAULT, blockingOn("a1"));
    cluster.runUntil(() -> !attempts.isEmpty());

    cluster.await(subscription.stop());
    unblock.complete(Done.DONE);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(attempts).containsExactly("a1");
    assertThat(uncommitted()).containsExactly("a1", "a2");
  }

  @Test
  void aSkipIsCommittedThoughNoRecordFollowsIt() {
    cluster.await(
        cluster
            .admin()
            .alterTopic("arrivals", old -> old.withRetention(6_000, TopicSettings.UNLIMITED)));
    cluster.await(
        cluster.await(cluster.client().join("billing", ARRIVALS, Start.EARLIEST)).leave());
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(group().topicLags().getFirst().stopped()).isTrue();

    subscribe(DEFAULT.withSkipExpired(), value -> done());
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(group().lagRecords()).isZero();
  }

  @Test
  void mistakesAreReportedBeforeAnyRecordIsHandled() {
    RecordHandler idle = record -> {};
    assertThatThrownBy(() -> worker.keel().subscribe("no good", ARRIVALS, idle))
        .hasMessageContaining("cannot name a group");
    assertThatThrownBy(() -> worker.keel().subscribe("billing", List.of(), idle))
        .hasMessageContaining("at least one topic");
    assertThatThrownBy(
            () -> worker.keel().subscribe("billing", List.of("dead"), DEAD_LETTERS, idle))
        .hasMessageContaining("does not read");

    Subscriber withoutTopic = subscribe(DEAD_LETTERS, value -> done());
    cluster.runUntil(() -> withoutTopic.ended().isDone());
    assertThatThrownBy(withoutTopic::await)
        .isInstanceOfSatisfying(
            KeelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NO_SUCH_TOPIC));
  }

  private Subscriber subscribe(
      SubscribeOptions options, Function<String, CompletableFuture<Done>> handler) {
    return subscribe(worker.keel(), options, handler);
  }

  private Subscriber subscribe(
      InternalClient keel,
      SubscribeOptions options,
      Function<String, CompletableFuture<Done>> handler) {
    return keel.subscribeAsync(
        "billing",
        ARRIVALS,
        options,
        record -> {
          attempts.add(record.value().toUtf8());
          return handler.apply(attempts.getLast());
        });
  }

  private static String keyIn(boolean lowerHalf) {
    KeyRange lower = KeyRange.cut(2).getFirst();
    return IntStream.rangeClosed('a', 'z')
        .mapToObj(Character::toString)
        .filter(key -> lower.contains(KeyRange.hash(Bytes.utf8(key))) == lowerHalf)
        .findFirst()
        .orElseThrow();
  }

  private InternalClient impatientClient() {
    return InternalClient.on(
        worker.loop(),
        worker.network(),
        cluster.seeds(),
        ClientOptions.DEFAULT.withMaxPollInterval(Duration.ofSeconds(5)));
  }

  private Function<String, CompletableFuture<Done>> blockingOn(String blocked) {
    return value -> value.equals(blocked) ? unblock : done();
  }

  private static Function<String, CompletableFuture<Done>> failingOn(String poison) {
    return value ->
        value.equals(poison)
            ? CompletableFuture.failedFuture(new IllegalStateException("no tariff"))
            : done();
  }

  private static Function<String, CompletableFuture<Done>> taking(SimClient client, Duration time) {
    return value -> {
      CompletableFuture<Done> attempt = new CompletableFuture<>();
      client.loop().schedule(time, () -> attempt.complete(Done.DONE));
      return attempt;
    };
  }

  private static CompletableFuture<Done> done() {
    return CompletableFuture.completedFuture(Done.DONE);
  }

  private List<String> uncommitted() {
    return cluster.readValues("arrivals", Start.from(group().committed()));
  }

  private int members() {
    return group().members();
  }

  private GroupInfo group() {
    return cluster.await(cluster.client().admin().describeGroup("billing"));
  }
}
