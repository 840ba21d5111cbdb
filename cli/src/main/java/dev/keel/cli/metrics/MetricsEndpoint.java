package dev.keel.cli.metrics;

import dev.keel.broker.monitoring.BrokerMetrics;
import dev.keel.broker.monitoring.MetricFactory;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RawBody;
import dev.keel.gateway.http.RouteAccess;
import dev.keel.protocol.access.Right;
import dev.keel.runtime.access.Authenticator;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Holds all the metrics of a broker's process, and serves them in Prometheus's text format. */
public final class MetricsEndpoint {
  /** A broker whose control loop is stuck must still be scraped, with its last gauges. */
  private static final long SAMPLE_TIMEOUT_MILLIS = 1_000;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final BrokerMetrics broker = BrokerMetrics.in(registry);
  private final HostMetrics host = new HostMetrics(new MetricFactory(registry));
  private final Counter kafkaRefusals =
      new MetricFactory(registry)
          .counter(
              "kafka_refusals_total",
              "Records, batches, requests and connections that the Kafka listener refused, by Kafka's error code.",
              "code");
  private final PrometheusTextFormatWriter format = PrometheusTextFormatWriter.create();

  /** Reading the disk's size may block, and the JVM's metrics are slow to load. */
  private final Executor thread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("keel-metrics").daemon().factory());

  private final Counter gatewayFailures =
      new MetricFactory(registry)
          .counter(
              "gateway_failures_total",
              "HTTP requests and gRPC calls that were refused or failed, by error code.",
              "protocol",
              "code");

  public Consumer<ErrorCode> gatewayFailures(String protocol) {
    return code -> gatewayFailures.labelValues(protocol, code.name()).inc();
  }

  public BrokerMetrics broker() {
    return broker;
  }

  public HostMetrics host() {
    return host;
  }

  public void countKafkaRefusal(String code) {
    kafkaRefusals.labelValues(code).inc();
  }

  /** {@code sampler} brings the broker's gauges up to date, and then runs its argument. */
  public HttpRoute route(Path data, Consumer<Runnable> sampler) {
    thread.execute(this::registerJvmMetrics);
    return new HttpRoute(
        "GET",
        "/metrics",
        // These alerts must fire, though the broker cannot tell whether the token is revoked.
        RouteAccess.cluster(Right.DESCRIBE)
            .answeringInDoubt(
                Map.of(
                    Authenticator.IN_MINORITY,
                    onlyCondition("minority"),
                    Authenticator.TOO_FEW_DISKS,
                    onlyCondition("waiting"))),
        request -> {
          CompletableFuture<Done> sampled = new CompletableFuture<>();
          sampler.accept(() -> sampled.complete(Done.DONE));
          return PendingResponse.reading(
              sampled
                  .completeOnTimeout(Done.DONE, SAMPLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                  .thenApplyAsync(done -> scrape(data), thread));
        });
  }

  public PrometheusRegistry registry() {
    return registry;
  }

  private static RawBody onlyCondition(String condition) {
    return new RawBody(
        "text/plain; version=0.0.4; charset=utf-8",
        Bytes.utf8("keel_broker_condition{condition=\"" + condition + "\"} 1\n"));
  }

  private void registerJvmMetrics() {
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  private RawBody scrape(Path data) {
    host.sampleDisk(data);
    var text = new ByteArrayOutputStream();
    try {
      format.write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RawBody(format.getContentType(), Bytes.wrap(text.toByteArray()));
  }
}
