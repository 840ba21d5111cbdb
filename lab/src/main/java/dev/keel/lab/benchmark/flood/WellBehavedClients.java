package dev.keel.lab.benchmark.flood;

import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Address;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * A Java client that publishes and reads, an HTTP client that publishes, and a new Java client
 * every second. Each keeps to a schedule, and latency counts from when a record was due.
 */
final class WellBehavedClients implements AutoCloseable {
  private static final String TOPIC = "arrivals";
  private static final String HTTP_TOPIC = "departures";
  private static final int EVENTS_PER_SECOND = 2_000;
  private static final int POSTS_PER_SECOND = 100;
  private static final int RANGES = 8;

  /** What happened since the last call of {@link #take}. Latencies are in nanoseconds. */
  record Interval(Histogram delivery, Histogram post, long failures) {}

  private final List<String> brokers;
  private final InternalClient client;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Recorder delivery = new Recorder(3);
  private final Recorder post = new Recorder(3);
  private final AtomicLong failures = new AtomicLong();
  private int posts;
  private volatile boolean closed;

  WellBehavedClients(List<String> brokers) {
    this.brokers = brokers;
    this.client = InternalClient.connect(String.join(",", brokers));
    for (String topic : List.of(TOPIC, HTTP_TOPIC)) {
      client.admin().createTopic(topic, TopicSettings.DEFAULT.withMinRanges(RANGES)).join();
    }
    Reader reader = client.read(TOPIC, Start.EARLIEST).join();
    Producer producer = client.producer();
    poll(reader);
    every(
        EVENTS_PER_SECOND,
        due -> count(producer.send(TOPIC, "key" + due % 997, Long.toString(due))));
    every(POSTS_PER_SECOND, this::post);
    every(1, due -> connectAfresh());
  }

  Interval take() {
    return new Interval(
        delivery.getIntervalHistogram(), post.getIntervalHistogram(), failures.getAndSet(0));
  }

  @Override
  public void close() {
    closed = true;
    client.close();
    http.shutdownNow();
  }

  private void poll(Reader reader) {
    count(
        reader
            .poll(10_000, Duration.ofSeconds(1))
            .thenAccept(
                page -> {
                  page.records()
                      .forEach(
                          record ->
                              delivery.recordValue(
                                  System.nanoTime() - Long.parseLong(record.value().toUtf8())));
                  poll(reader);
                }));
  }

  private void post(long due) {
    Address broker = Address.parse(brokers.get(posts++ % brokers.size()));
    var request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://%s:%d/v1/topics/%s/records"
                        .formatted(
                            broker.host(), FloodedListener.HTTP.port(broker.port()), HTTP_TOPIC)))
            .timeout(Duration.ofSeconds(5))
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"records\": [{\"key\": \"" + due + "\", \"value\": \"v\"}]}"));
    count(
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
            .thenAccept(
                response -> {
                  post.recordValue(System.nanoTime() - due);
                  failures.addAndGet(response.statusCode() == 200 ? 0 : 1);
                }));
  }

  private void connectAfresh() {
    try (var fresh = InternalClient.connect(String.join(",", brokers))) {
      fresh.producer().send(HTTP_TOPIC, "key", "value").join();
    } catch (CompletionException failed) {
      failures.incrementAndGet();
    }
  }

  private void count(CompletableFuture<?> call) {
    var unused = call.handle((value, thrown) -> failures.addAndGet(thrown == null ? 0 : 1));
  }

  private void every(int perSecond, LongConsumer task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (long due = System.nanoTime();
                  !closed;
                  due += TimeUnit.SECONDS.toNanos(1) / perSecond) {
                while (due > System.nanoTime()) {
                  LockSupport.parkNanos(due - System.nanoTime());
                }
                task.accept(due);
              }
            });
  }
}
