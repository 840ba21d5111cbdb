package dev.keel.broker.monitoring;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.record.RecordRun;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Loop;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Counts records and times requests. These are on the hot path, so labels are resolved beforehand.
 */
public final class TrafficMetrics {
  /** The latency and the failures of one kind of request. */
  public static final class RequestTimer {
    private final String request;
    private final LongConsumer latency;
    private final Counter failures;

    private RequestTimer(String request, Histogram latencies, Counter failures) {
      this.request = request;
      this.latency = MetricFactory.inNanos(latencies.labelValues(request));
      this.failures = failures;
      // A rate misses the first failures of a series that did not exist before them.
      Stream.of(ErrorCode.OVERLOADED, ErrorCode.DISK_FULL, ErrorCode.UNAVAILABLE)
          .forEach(code -> failures.initLabelValues(request, code.name()));
    }

    /** Wraps the callback of a request that has just arrived. */
    public <R> Callback<R> time(Loop loop, Callback<R> done) {
      long arrivedNanos = loop.nanoTime();
      return result -> {
        if (result instanceof Result.Failed<R>(var failure)) {
          failures.labelValues(request, failure.code().name()).inc();
        } else {
          latency.accept(loop.nanoTime() - arrivedNanos);
        }
        done.complete(result);
      };
    }
  }

  public final RequestTimer produce;
  public final RequestTimer commit;
  public final RequestTimer join;
  public final RequestTimer locate;
  private final Counter producedRecords;
  private final Counter producedBytes;
  private final Counter deliveredRecords;
  private final Counter deliveredBytes;

  TrafficMetrics(MetricFactory metrics) {
    Histogram latencies =
        metrics.latency(
            "request_duration_seconds",
            "From a successful request's arrival to its answer: produce, commit, join or locate.",
            "request");
    Counter failures =
        metrics.counter(
            "request_failures_total",
            "Those requests that failed, by error code. Clients retry most of them.",
            "request",
            "code");
    produce = new RequestTimer("produce", latencies, failures);
    commit = new RequestTimer("commit", latencies, failures);
    join = new RequestTimer("join", latencies, failures);
    locate = new RequestTimer("locate", latencies, failures);
    producedRecords =
        metrics.counter(
            "produced_records_total", "Records appended as a writer, without duplicates.");
    producedBytes = metrics.counter("produced_bytes_total", "The bytes of those records.");
    deliveredRecords =
        metrics.counter("delivered_records_total", "Records sent to readers and members.");
    deliveredBytes = metrics.counter("delivered_bytes_total", "The bytes of those records.");
  }

  public void produced(Batch batch) {
    producedRecords.inc(batch.count());
    producedBytes.inc(batch.encodedRecords().length());
  }

  public void delivered(List<RecordRun> runs) {
    for (RecordRun run : runs) {
      deliveredRecords.inc(run.count());
      deliveredBytes.inc(run.records().length());
    }
  }
}
