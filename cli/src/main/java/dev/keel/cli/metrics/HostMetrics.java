package dev.keel.cli.metrics;

import dev.keel.broker.monitoring.MetricFactory;
import dev.keel.cli.terminal.KeelVersion;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.HostObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** The metrics of a real broker's loops, connections and disk. */
public final class HostMetrics implements HostObserver {
  private final Histogram turns;
  private final Counter dials;
  private final Gauge connections;
  private final Histogram flushes;
  private final Gauge freeBytes;
  private final Gauge sizeBytes;

  HostMetrics(MetricFactory metrics) {
    turns =
        metrics.latency(
            "loop_turn_seconds",
            "The working time of each turn of a loop. The rate of its sum is how busy the loop is.",
            "loop");
    dials =
        metrics.counter(
            "dials_total",
            "Attempts to connect to other brokers: connected or failed.",
            "plane",
            "outcome");
    connections =
        metrics.gauge(
            "connections",
            "Open connections, inbound or outbound. HTTP is not counted.",
            "plane",
            "direction");
    flushes =
        metrics.latency(
            "fsync_duration_seconds",
            "The time of each fsync, by the loop that made it. Acknowledgements wait for the journal's.",
            "loop");
    freeBytes = metrics.gauge("disk_free_bytes", "Free space on the data directory's file system.");
    metrics
        .gauge("build_info", "Always 1. Its label shows how far an upgrade has come.", "version")
        .labelValues(KeelVersion.current())
        .set(1);
    sizeBytes = metrics.gauge("disk_size_bytes", "The size of that file system.");
  }

  @Override
  public LongConsumer loopStarted(String name) {
    return MetricFactory.inNanos(turns.labelValues(name));
  }

  @Override
  public void dialEnded(Plane plane, boolean connected) {
    dials.labelValues(MetricFactory.label(plane), connected ? "connected" : "failed").inc();
  }

  @Override
  public void connectionsChanged(Plane plane, boolean inbound, int change) {
    connections
        .labelValues(MetricFactory.label(plane), inbound ? "inbound" : "outbound")
        .inc(change);
  }

  /**
   * Labelled by the caller's loop, since a journal file is also flushed while it is preallocated.
   */
  public void flushed(long nanos) {
    flushes.labelValues(Thread.currentThread().getName().replace("keel-", "")).observe(nanos / 1e9);
  }

  void sampleDisk(Path directory) {
    freeBytes.set((double) directory.toFile().getUsableSpace());
    sizeBytes.set((double) directory.toFile().getTotalSpace());
  }
}
