package dev.keel.lab.sim;

import static java.util.Objects.requireNonNull;

import dev.keel.client.read.Page;
import dev.keel.client.read.ReadRecord;
import dev.keel.client.read.Reader;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.topic.TopicSettings;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** One random run: traffic, members and readers, under random faults, splits and merges. */
final class Storm {
  private static final List<String> TOPICS = List.of("arrivals", "departures");
  private static final int EVENTS = 25;

  private final SimCluster cluster;
  private final RandomGenerator random;
  private final Map<String, Feeds> feeds = new LinkedHashMap<>();
  private final Biller.Books books = new Biller.Books();
  private final List<Biller> members = new ArrayList<>();
  private final List<Page> pages = new ArrayList<>();
  private final Reader reader;

  Storm(long seed) {
    cluster = new SimCluster(seed, 3 + (int) (seed % 3), StorageSettings.TINY);
    random = cluster.world().random();
    for (String topic : TOPICS) {
      cluster.createTopic(
          topic,
          TopicSettings.DEFAULT.withMinRanges(1 + random.nextInt(2)).withSegments(1024, 5000));
      feeds.put(topic, new Feeds(cluster, topic, 2, 12).at(60));
    }
    reader = cluster.await(cluster.newClient().keel().read(TOPICS.getFirst(), Start.EARLIEST));
    follow();
    join();
    join();
  }

  /** Runs to the end, checks every promise that it can, and gives the hash of the trace. */
  long run() {
    for (int i = 0; i < EVENTS; i++) {
      stir();
      cluster.runFor(
          Duration.ofMillis(random.nextBoolean() ? random.nextInt(20) : random.nextInt(1500)));
    }
    calm();
    check();
    return cluster.world().traceHash();
  }

  private void stir() {
    SimBroker broker = any(cluster.brokers());
    Machine machine = broker.machine();
    Bytes key = Bytes.utf8("key" + random.nextInt(8));
    switch (random.nextInt(16)) {
      case 0 -> crash(broker, Machine::kill);
      case 1 -> crash(broker, Machine::cutPower);
      case 2 -> pause(machine, Duration.ofMillis(random.nextInt(3000)));
      case 3 -> cluster.isolate(broker);
      case 4 -> cluster.world().cut(machine, any(cluster.othersThan(broker)).machine());
      case 5, 6 -> cluster.world().heal();
      case 7 ->
          cluster.world().breakConnections(machine, any(cluster.othersThan(broker)).machine());
      case 8, 9, 10 -> abandon(cluster.admin().split(any(TOPICS), key));
      case 11, 12 -> abandon(cluster.admin().merge(any(TOPICS), key));
      case 13 -> churn();
      case 14 -> cluster.world().breakConnections(machine, any(members).client.machine());
      default -> {
        if (random.nextInt(3) == 0) {
          cluster.brokers().forEach(each -> crash(each, Machine::cutPower));
        }
      }
    }
  }

  private void crash(SimBroker broker, Consumer<Machine> how) {
    if (broker.machine().isRunning()) {
      how.accept(broker.machine());
      cluster.world().after(Duration.ofMillis(random.nextInt(3000)), broker::start);
    }
  }

  private void pause(Machine machine, Duration duration) {
    if (machine.isRunning() && !machine.isPaused()) {
      machine.pause();
      cluster
          .world()
          .after(
              duration,
              () -> {
                if (machine.isPaused()) {
                  machine.resume();
                }
              });
    }
  }

  private void churn() {
    cluster.world().heal(); // Joining waits for an answer.
    Biller old = any(members);
    switch (random.nextInt(4)) {
      case 0 -> old.leave();
      case 1 -> old.client.machine().kill();
      case 2 -> pause(old.client.machine(), Duration.ofSeconds(12));
      default -> {}
    }
    members.remove(old);
    join();
  }

  private void join() {
    members.add(new Biller(cluster, "billing", TOPICS, books));
  }

  private void follow() {
    abandon(
        reader
            .poll(1 + random.nextInt(20), Duration.ofSeconds(1))
            .whenComplete(
                (page, failure) -> {
                  if (page != null && !page.records().isEmpty()) {
                    pages.add(page);
                  }
                  follow();
                }));
  }

  private void calm() {
    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(4));
    feeds.values().forEach(Feeds::stop);
    long total = feeds.values().stream().mapToLong(Feeds::total).sum();
    cluster.awaitStatus(
        status -> status.isServing() && status.underReplicated() == 0 && books.settled() == total);
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void check() {
    List<ReadRecord> log = new ArrayList<>();
    feeds.forEach(
        (topic, feed) -> {
          List<ReadRecord> stored = cluster.read(topic, Start.EARLIEST).records();
          feed.assertAllOnceInOrder(stored);
          log.addAll(stored);
        });
    books.assertBalanced(log);
    Feeds followed = requireNonNull(feeds.get(TOPICS.getFirst()));
    followed.assertAllOnceInOrder(recordsOf(pages));
    for (int i = 0; i < 3; i++) {
      int cut = random.nextInt(pages.size());
      List<ReadRecord> resumed = recordsOf(pages.subList(0, cut + 1));
      resumed.addAll(
          cluster
              .read(TOPICS.getFirst(), Start.parse(pages.get(cut).cursor().toString()))
              .records());
      followed.assertAllOnceInOrder(resumed);
    }
  }

  private static List<ReadRecord> recordsOf(List<Page> pages) {
    return pages.stream()
        .flatMap(page -> page.records().stream())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** For what may fail, or never end, without that being wrong. */
  private static void abandon(CompletableFuture<?> unused) {}
}
