package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Receipt;
import dev.keel.client.Start;
import dev.keel.client.SubscribeOptions;
import dev.keel.client.Subscriber;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.StorageSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each key's records come in a run, as a vessel's do when its link returns. */
class BunchedKeysTest {
  private static final int HANDLERS = 200;
  private static final Duration HANDLING = Duration.ofMillis(50);

  private final SimCluster cluster = new SimCluster(1, 4, StorageSettings.DEFAULT);
  private final Set<String> running = new HashSet<>();
  private final Map<String, Integer> lastBegun = new HashMap<>();
  private final IdentityHashMap<SimClient, Integer> begunBy = new IdentityHashMap<>();
  private final BitSet begun = new BitSet();
  private int repeatedOrOutOfOrder;
  private int published;
  private Duration handling = HANDLING;
  private int keys = 1_000;

  @ParameterizedTest(name = "runs of {0}")
  @ValueSource(ints = {1, 20, 50, 100, 1_000})
  void allHandlersAreBusy(int run) {
    cluster.createTopic("arrivals");
    publish(Math.max(40_000, 220 * run), run, 100);
    subscribe(cluster.newClient(), HANDLERS);
    cluster.runFor(Duration.ofSeconds(2));

    double busy =
        IntStream.range(0, 1_000)
            .map(
                i -> {
                  cluster.runFor(Duration.ofMillis(7));
                  return running.size();
                })
            .average()
            .orElseThrow();

    assertThat(busy).isGreaterThan(0.95 * HANDLERS);
    assertThat(repeatedOrOutOfOrder).isZero();
  }

  /** The first member has fetched 50 s of work for each of its handlers. */
  @Test
  void aRebalanceDoesNotWaitForTheRunsAndRepeatsNothing() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(2));
    publish(20_000, 1_000, 8);
    subscribe(cluster.newClient(), 20);
    cluster.runFor(Duration.ofSeconds(8));

    SimClient second = cluster.newClient();
    subscribe(second, 20);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(begunBy).containsKey(second);
    awaitAllCommitted();
    assertThat(repeatedOrOutOfOrder).isZero();
  }

  /** Each run takes 50 s, and there is one for every handler. */
  @ParameterizedTest(name = "{0} handlers")
  @ValueSource(ints = {3_000, 10_000})
  void aRebalanceDoesNotWaitForTheRunsOfThousandsOfKeys(int handlers) {
    handling = Duration.ofSeconds(2);
    keys = handlers;
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(2));
    publish(25 * handlers, 25, 8);
    subscribe(cluster.newClient(), handlers);
    cluster.runFor(Duration.ofSeconds(8));

    SimClient second = cluster.newClient();
    subscribe(second, handlers);
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(begunBy).containsKey(second);
    awaitAllCommitted();
    assertThat(repeatedOrOutOfOrder).isZero();
  }

  /** A record that was begun in the stop's third second would outlast it. */
  @ParameterizedTest(name = "after {0} s")
  @ValueSource(ints = {7, 8, 9})
  void aStopInTheMiddleOfTheRunsCutsOffNoSlowHandler(int seconds) {
    handling = Duration.ofMillis(2_900);
    cluster.createTopic("arrivals");
    publish(200, 50, 8);
    Subscriber first = subscribe(cluster.newClient(), 16);
    cluster.runFor(Duration.ofSeconds(seconds));

    cluster.await(first.stop());

    assertThat(running).isEmpty();
    assertThat(lag()).isEqualTo(published - begun.cardinality());
  }

  /** Another member has used up the cursor's steps, among keys that have no records. */
  @Test
  void withNoRoomForEachKeysPositionTheRunsAreFinishedBeforeARebalance() {
    TopicId topic = cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(4)).id();
    publish(16_000, 400, 8);
    StepFunction.Builder steps = new StepFunction.Builder();
    for (long hash = 0; hash < DecodedCursor.MAX_STEPS - 8; hash += 2) {
      steps.add(hash, hash + 1, 1);
    }
    Cursor fine = new DecodedCursor(Map.of(topic, steps.build().max(StepFunction.ZERO)), null);
    GroupConsumer idle =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.from(fine)));
    subscribe(cluster.newClient(), 40);
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(begun.cardinality()).isGreaterThan(1_000);
    assertThat(lag()).as("all but the first delivery").isEqualTo(published - 40);

    subscribe(cluster.newClient(), 40);
    subscribe(cluster.newClient(), 40);
    cluster.runFor(Duration.ofSeconds(30));
    cluster.await(idle.leave());

    awaitAllCommitted();
    assertThat(repeatedOrOutOfOrder).isZero();
  }

  @Test
  void aStopInTheMiddleOfTheRunsRepeatsNothing() {
    cluster.createTopic("arrivals");
    publish(10_000, 1_000, 8);
    Subscriber first = subscribe(cluster.newClient(), 20);
    cluster.runFor(Duration.ofSeconds(8));

    cluster.await(first.stop());
    subscribe(cluster.newClient(), 20);

    awaitAllCommitted();
    assertThat(repeatedOrOutOfOrder).isZero();
  }

  @Test
  void aCrashInTheMiddleOfTheRunsRepeatsOnlyTheLastSeconds() {
    cluster.createTopic("arrivals");
    publish(10_000, 1_000, 8);
    SimClient first = cluster.newClient();
    subscribe(first, 10);
    cluster.runFor(Duration.ofSeconds(40));

    first.machine().kill();

    long uncommitted = begun.cardinality() - (published - lag());
    assertThat(uncommitted).isBetween(0L, 10 * Duration.ofSeconds(6).dividedBy(HANDLING));
    subscribe(cluster.newClient(), 10);
    awaitAllCommitted();
  }

  @Test
  void anIdleMemberGetsWorkThoughTheBusyOneSeldomPolls() {
    cluster.createTopic("arrivals");
    publish(40_000, 1_000, 8);
    subscribe(cluster.newClient(), 8);
    subscribe(cluster.newClient(), 8);

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(begunBy).hasSize(2);
    assertThat(repeatedOrOutOfOrder).isZero();
  }

  /** The second key lies 80 MB behind the first, which is more than a subscription may hold. */
  @Test
  void theSearchForOtherKeysIsBounded() {
    cluster.createTopic("arrivals");
    publish(801, 800, 100_000);
    subscribe(cluster.newClient(), 2);

    cluster.runUntil(() -> begun.get(800));

    assertThat(begun.cardinality()).isBetween(50, 200);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void nothingIsLostOrRepeatedWhileMembersRangesAndBrokersChange(int seed) {
    Random random = new Random(seed);
    cluster.createTopic("arrivals");
    Deque<Subscriber> members = new ArrayDeque<>(List.of(subscribe(cluster.newClient(), 16)));
    for (int step = 0; step < 30; step++) {
      publish(1_000, 1 + random.nextInt(600), 8);
      Bytes key = Bytes.utf8("k" + step);
      switch (random.nextInt(6)) {
        case 0 -> cluster.await(cluster.admin().split("arrivals", key));
        case 1 -> cluster.runUntil(cluster.admin().merge("arrivals", key)::isDone);
        case 2 -> cluster.coordinatorOf("billing").restart();
        default -> members.add(subscribe(cluster.newClient(), 1 + random.nextInt(32)));
      }
      if (members.size() > 3) {
        cluster.await(members.remove().stop());
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(2_000)));
    }

    awaitAllCommitted();
    assertThat(repeatedOrOutOfOrder).isZero();
  }

  private void awaitAllCommitted() {
    for (int round = 0; round < 100 && lag() > 0; round++) {
      cluster.runFor(Duration.ofSeconds(10));
    }
    assertThat(lag()).isZero();
    assertThat(begun.cardinality()).isEqualTo(published);
  }

  private long lag() {
    return cluster.await(cluster.admin().describeGroup("billing")).lag().records();
  }

  /** A value begins with its record's number. */
  private void publish(int records, int run, int bytes) {
    Producer producer = cluster.client().producer();
    List<CompletableFuture<Receipt>> sent = new ArrayList<>();
    for (int i = 0; i < records; i++, published++) {
      Bytes value = Bytes.wrap(ByteBuffer.allocate(bytes).putInt(published).array());
      sent.add(
          producer.send(
              "arrivals",
              new NewRecord(Bytes.utf8("v" + published / run % keys), value, Map.of())));
      if (sent.size() * bytes >= 1 << 20 || i == records - 1) {
        sent.forEach(cluster::await);
        sent.clear();
      }
    }
  }

  private Subscriber subscribe(SimClient client, int handlers) {
    return client
        .keel()
        .subscribeAsync(
            "billing",
            List.of("arrivals"),
            SubscribeOptions.DEFAULT.withConcurrency(handlers),
            record -> handle(client, record));
  }

  private CompletableFuture<Done> handle(SimClient client, ReadRecord record) {
    String key = record.key().toUtf8();
    int number = record.value().buffer().getInt();
    boolean alone = running.add(key);
    repeatedOrOutOfOrder += alone && number > lastBegun.getOrDefault(key, -1) ? 0 : 1;
    lastBegun.put(key, number);
    begun.set(number);
    begunBy.merge(client, 1, Integer::sum);
    CompletableFuture<Done> attempt = new CompletableFuture<>();
    client
        .loop()
        .schedule(
            handling,
            () -> {
              running.remove(key);
              attempt.complete(Done.DONE);
            });
    return attempt;
  }
}
