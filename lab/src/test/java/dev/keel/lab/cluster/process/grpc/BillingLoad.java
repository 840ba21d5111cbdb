package dev.keel.lab.cluster.process.grpc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.KeelClient;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One language's load on a topic of its own, with its own history: a producer, a reader, a steady
 * member, and for each kill a second member that joins before it and leaves after it.
 */
final class BillingLoad implements AutoCloseable {
  private final ClientLanguage language;
  private final DevClusterFixture cluster;
  private final Executor threads;
  private final String topic;
  private final HistoryRecorder recorder = new HistoryRecorder(System::nanoTime);
  private final List<RecordedDriver> drivers = new ArrayList<>();
  private final AtomicInteger sent = new AtomicInteger();
  private final AtomicInteger billed = new AtomicInteger();
  private final RecordedDriver reader;
  private final CompletableFuture<Void> feeding;
  private final CompletableFuture<Void> billing;
  private volatile boolean healed;
  private @Nullable RecordedDriver visitor;

  BillingLoad(ClientLanguage language, DevClusterFixture cluster, Executor threads) {
    this.language = language;
    this.cluster = cluster;
    this.threads = threads;
    this.topic = "load-" + language.id();
    try (ClientDriver admin = language.connect(cluster)) {
      admin.call("create", topic);
    }
    RecordedDriver feed = connect("feed");
    RecordedDriver steady = connect("steady");
    reader = connect("reader");
    feeding = CompletableFuture.runAsync(() -> feed(feed), threads);
    billing = CompletableFuture.runAsync(() -> billAll(steady), threads);
  }

  /** Returns once the new member has billed something, and the reader has caught up. */
  void addMember(int round) {
    visitor = connect("visitor-" + round);
    visitor.join();
    billSome(visitor);
    reader.readUpTo(sent.get());
  }

  /** Completes once the new member has billed twenty more batches. */
  CompletableFuture<Void> keepBilling() {
    RecordedDriver member = requireNonNull(visitor);
    return CompletableFuture.runAsync(
        () -> IntStream.range(0, 20).forEach(i -> billSome(member)), threads);
  }

  /** Records that a broker is down, until the result is run. */
  Runnable recordDown(int broker) {
    return recorder.faults().begin(FaultEffect.DOWN, List.of(cluster.brokers().get(broker).id()))
        ::end;
  }

  void removeMember() {
    requireNonNull(visitor).leave();
    reader.readUpTo(sent.get());
    visitor.close();
  }

  void finishAndCheck() {
    recorder.faults().healed(List.of(topic));
    healed = true;
    feeding.join();
    billing.join();
    reader.readUpTo(sent.get());
    reader.finishReading();
    audit();
    Verdict verdict = recorder.history().check();
    System.out.println(
        language + " billed " + billed + " records, and reached " + verdict.reached());
    assertThat(verdict.violations()).as(language.id()).isEmpty();
    assertThat(billed).as(language.id()).hasValue(sent.get());
  }

  @Override
  public void close() {
    drivers.forEach(RecordedDriver::close);
  }

  private RecordedDriver connect(String role) {
    drivers.add(new RecordedDriver(language.connect(cluster), recorder, topic, role));
    return drivers.getLast();
  }

  private void feed(RecordedDriver feed) {
    while (!healed) {
      feed.send(sent.get(), sent.get() + 20);
      sent.addAndGet(20);
    }
  }

  private void billAll(RecordedDriver member) {
    member.join();
    while (!feeding.isDone() || billed.get() < sent.get()) {
      billed.addAndGet(member.bill());
    }
    member.leave();
  }

  private void billSome(RecordedDriver member) {
    int count;
    do {
      count = member.bill();
    } while (count == 0);
    billed.addAndGet(count);
  }

  /** Through a client of its own, so that no bug of a gRPC client can hide another. */
  private void audit() {
    try (KeelClient client = KeelClient.connect(cluster.servers());
        Reader all = client.read(topic, Start.EARLIEST).join()) {
      recorder.audit(
          Stream.generate(() -> all.poll(10_000, Duration.ofSeconds(1)).join().records())
              .takeWhile(records -> !records.isEmpty())
              .flatMap(List::stream)
              .toList());
    }
  }
}
