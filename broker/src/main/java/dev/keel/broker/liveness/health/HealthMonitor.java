package dev.keel.broker.liveness.health;

import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides this broker's {@link BrokerCondition}. It has a loop with nothing else to do, so a tick
 * that is late shows a process that stalled, and not one that is merely busy. Any thread may call
 * it.
 */
public final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private static final Duration TICK = Duration.ofMillis(100);

  /** The wait for which a slow network counts, which is a stall to both detectors. */
  private static final Duration SLOW_NETWORK_DELAY = Duration.ofSeconds(1);

  private final Loop loop;
  private final DiskId self;
  private final Consumer<BrokerCondition> onChange;

  /**
   * Trips before {@code degraded}, so that an overload of the whole cluster is known before any one
   * broker counts as degraded.
   */
  private final StallDetector slow =
      new StallDetector(Duration.ofMillis(30), Duration.ofMillis(700));

  private final StallDetector degraded =
      new StallDetector(Duration.ofMillis(100), Duration.ofMillis(1500));
  private BrokerCondition condition;
  private DataLoopStatus data;
  private @Nullable HandoverProgress handoverProgress;
  private @Nullable HandoverWait shutdown;
  private long lastTickNanos;
  private volatile boolean started;

  /** {@code onChange} is called on {@code loop}, and not before {@link #start}. */
  public HealthMonitor(
      Loop loop, DiskId self, BrokerCondition first, Consumer<BrokerCondition> onChange) {
    this.condition = first;
    this.data = DataLoopStatus.atStart(first);
    this.loop = loop;
    this.self = self;
    this.onChange = onChange;
    loop.execute(
        () -> {
          lastTickNanos = loop.nanoTime();
          loop.every(TICK, this::tick);
        });
  }

  /** Call it once the broker is built. */
  public void start() {
    started = true;
  }

  public void update(DataLoopStatus report) {
    loop.execute(() -> data = report);
  }

  public void update(ClusterView view) {
    loop.execute(() -> handoverProgress = new HandoverProgress(self, view));
  }

  /**
   * Asks other brokers to take over this broker's work. {@code mayStop} runs once that is done or
   * futile.
   */
  public void handOver(Runnable mayStop) {
    loop.execute(
        () -> {
          shutdown = new HandoverWait(TICK, mayStop);
          updateCondition();
        });
  }

  private void tick() {
    Duration elapsed = Duration.ofNanos(loop.nanoTime() - lastTickNanos);
    lastTickNanos += elapsed.toNanos();
    if (!started) {
      return;
    }
    Duration networkDelay = data.networkSlow() ? SLOW_NETWORK_DELAY : Duration.ZERO;
    Duration longestWait =
        Collections.max(List.of(elapsed.minus(TICK), data.flushDelay(), networkDelay));
    slow.sample(elapsed, longestWait);
    degraded.sample(elapsed, longestWait);
    updateCondition();
    if (shutdown != null) {
      shutdown.tick(handoverProgress, data);
    }
  }

  private void updateCondition() {
    BrokerCondition now =
        new BrokerCondition(
            shutdown != null,
            slow.isStalling(),
            degraded.isStalling(),
            data.full(),
            data.fullForMetadata(),
            data.writeLoad(),
            List.of(),
            false,
            data.sealSpace());
    if (now.degraded() && !condition.degraded()) {
      LOG.warn(
          "This broker keeps stalling, or its disk or network is slow, so it asks others to take its work.");
    } else if (condition.degraded() && !now.degraded()) {
      LOG.info("This broker has stopped stalling, and takes work again.");
    }
    if (!now.equals(condition)) {
      condition = now;
      onChange.accept(now);
    }
  }
}
