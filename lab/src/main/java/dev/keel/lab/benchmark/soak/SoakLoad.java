package dev.keel.lab.benchmark.soak;

import static java.util.Objects.requireNonNull;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.lab.benchmark.workload.Arrivals;
import dev.keel.lab.benchmark.workload.Population;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a population's feeds and members without recording them. Members come and go only by
 * leaving.
 */
final class SoakLoad implements AutoCloseable {
  private static final int CLIENTS = 4;
  private static final int RECORDS_A_POLL = 500;

  private final Population population;
  private final List<InternalClient> clients;
  private final List<Producer> feeds;
  private final Map<Integer, CompletableFuture<GroupConsumer>> members = new HashMap<>();
  private final AtomicLong acknowledged = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong delivered = new AtomicLong();

  /** Records, since the start. */
  record Totals(long acknowledged, long failed, long delivered) {}

  SoakLoad(Population population, List<String> brokers, Duration retention) {
    this.population = population;
    this.clients =
        Stream.generate(() -> InternalClient.connect(String.join(",", brokers)))
            .limit(CLIENTS)
            .toList();
    this.feeds =
        population.clientOfFeed().stream().map(number -> client(number).producer()).toList();
    var settings =
        TopicSettings.DEFAULT.withRetention(retention.toMillis(), TopicSettings.UNLIMITED);
    population
        .topics()
        .forEach(topic -> client(0).clusterAdmin().createTopic(topic.name(), settings).join());
    IntStream.range(0, population.members().size() - population.churn().size()).forEach(this::join);
  }

  /** Returns when the schedule is over, or the thread is interrupted. */
  void perform() {
    var churn = new ArrayDeque<>(population.churn());
    var splits = new ArrayDeque<>(population.splits());
    var arrivals = new Arrivals(population);
    long zero = System.nanoTime();
    while (arrivals.next() && !Thread.currentThread().isInterrupted()) {
      long due = arrivals.intendedNanos();
      if (due > System.nanoTime() - zero) {
        LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      }
      send(arrivals);
      if (!churn.isEmpty() && churn.getFirst().atNanos() <= due) {
        replace(churn.remove());
      }
      if (!splits.isEmpty() && splits.getFirst().atNanos() <= due) {
        Population.Split split = splits.remove();
        var unused =
            client(0)
                .clusterAdmin()
                .split(population.topics().get(split.topic()).name(), key(split.key()));
      }
    }
  }

  Totals totals() {
    return new Totals(acknowledged.get(), failed.get(), delivered.get());
  }

  @Override
  public void close() {
    clients.forEach(InternalClient::close);
  }

  private void send(Arrivals event) {
    var record = new NewRecord(key(event.key()), Bytes.wrap(new byte[event.bytes()]), Map.of());
    var unused =
        feeds
            .get(event.feed())
            .send(population.topics().get(event.topic()).name(), record)
            .whenComplete(
                (done, failure) -> (failure == null ? acknowledged : failed).incrementAndGet());
  }

  private void replace(Population.Replacement replacement) {
    join(replacement.newMember());
    var unused =
        requireNonNull(members.remove(replacement.oldMember())).thenCompose(GroupConsumer::leave);
  }

  private void join(int index) {
    Population.Member member = population.members().get(index);
    Population.Group group = population.groups().get(member.group());
    List<String> topics =
        group.topics().stream().map(topic -> population.topics().get(topic).name()).toList();
    var joined = client(member.client()).join(group.name(), topics, Start.EARLIEST);
    members.put(index, joined);
    var unused = joined.thenAccept(consumer -> follow(consumer, System.nanoTime()));
  }

  /** Ends when a poll fails, as it does once the member has left. */
  private void follow(GroupConsumer consumer, long committedNanos) {
    var unused =
        consumer
            .poll(RECORDS_A_POLL, Duration.ofSeconds(1))
            .thenAccept(
                delivery -> {
                  delivered.addAndGet(delivery.records().size());
                  long now = System.nanoTime();
                  boolean due =
                      delivery.revoking()
                          || Duration.ofNanos(now - committedNanos).toMillis()
                              >= population.workload().commitMs();
                  if (due) {
                    var unusedCommit = consumer.commit(delivery.cursor());
                  }
                  follow(consumer, due ? now : committedNanos);
                });
  }

  private InternalClient client(int number) {
    return clients.get(number % CLIENTS);
  }

  private static Bytes key(int rank) {
    return Bytes.utf8("key-" + rank);
  }
}
