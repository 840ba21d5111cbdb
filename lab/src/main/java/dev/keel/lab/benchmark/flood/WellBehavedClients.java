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
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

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

  /**
   * What happened since the last call of {@link #take}. Latencies are in nanoseconds, and failures
   * are counted by their reason.
   */
  record Interval(Histogram delivery, Histogram post, Map<String, Long> failures) {}

  private final List<String> brokers;
  private final InternalClient client;
  private final @Nullable FloodSecurity security;
  private final HttpClient http;
  private final Recorder delivery = new Recorder(3);
  private final Recorder post = new Recorder(3);
  private final Map<String, Long> failures = new TreeMap<>();
  private int posts;
  private volatile boolean closed;

  WellBehavedClients(List<String> brokers, @Nullable FloodSecurity security) {
    this.brokers = brokers;
    this.security = security;
    this.client = connect();
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    this.http =
        (security == null ? builder : builder.sslContext(security.tls().trustForHttp())).build();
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

  synchronized Interval take() {
    var interval =
        new Interval(
            delivery.getIntervalHistogram(), post.getIntervalHistogram(), new TreeMap<>(failures));
    failures.clear();
    return interval;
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
                    "%s://%s:%d/v1/topics/%s/records"
                        .formatted(
                            security == null ? "http" : "https",
                            broker.host(),
                            FloodedListener.HTTP.port(broker.port()),
                            HTTP_TOPIC)))
            .timeout(Duration.ofSeconds(5))
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"records\": [{\"key\": \"" + due + "\", \"value\": \"v\"}]}"));
    if (security != null) {
      request.header("Authorization", "Bearer " + security.token());
    }
    count(
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
            .thenAccept(
                response -> {
                  post.recordValue(System.nanoTime() - due);
                  if (response.statusCode() != 200) {
                    failed("HTTP " + response.statusCode());
                  }
                }));
  }

  private void connectAfresh() {
    try (var fresh = connect()) {
      fresh.producer().send(HTTP_TOPIC, "key", "value").join();
    } catch (CompletionException failed) {
      failed("a new client: " + failed.getCause());
    }
  }

  private InternalClient connect() {
    return security == null
        ? InternalClient.connect(String.join(",", brokers))
        : security.connect(brokers);
  }

  private synchronized void failed(String why) {
    failures.merge(why, 1L, Long::sum);
  }

  private void count(CompletableFuture<?> call) {
    var unused =
        call.whenComplete(
            (value, thrown) -> {
              if (thrown != null) {
                failed(thrown.toString());
              }
            });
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
