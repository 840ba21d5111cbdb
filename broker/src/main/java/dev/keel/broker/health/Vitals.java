package dev.keel.broker.health;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Condition;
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
 * Decides this broker's {@link Condition}. It has a loop with nothing else to do, so a tick that is
 * late shows a process that stalled, and not one that is merely busy. Any thread may call it.
 */
public final class Vitals {
  private static final Logger LOG = LoggerFactory.getLogger(Vitals.class);
  private static final Duration TICK = Duration.ofMillis(100);

  private final Loop loop;
  private final DiskId self;
  private final Consumer<Condition> onChange;

  /** It is declared sooner, so that when all are overloaded, that is known before any one limps. */
  private final Limp strain = new Limp(Duration.ofMillis(30), Duration.ofMillis(700));

  private final Limp limp = new Limp(Duration.ofMillis(100), Duration.ofMillis(1500));
  private Condition condition = Condition.FINE;
  private DataReport data = DataReport.NONE;
  private @Nullable Duties duties;
  private @Nullable Farewell farewell;
  private long lastTickNanos;

  /** {@code onChange} is called on {@code loop}. */
  public Vitals(Loop loop, DiskId self, Consumer<Condition> onChange) {
    this.loop = loop;
    this.self = self;
    this.onChange = onChange;
    loop.execute(
        () -> {
          lastTickNanos = loop.nanoTime();
          loop.every(TICK, this::tick);
        });
  }

  public void note(DataReport report) {
    loop.execute(() -> data = report);
  }

  public void note(ClusterView view) {
    loop.execute(() -> duties = new Duties(self, view));
  }

  /**
   * Asks others to take this broker's work. {@code mayStop} hears once that is done or hopeless.
   */
  public void handOver(Runnable mayStop) {
    loop.execute(
        () -> {
          farewell = new Farewell(TICK, mayStop);
          review();
        });
  }

  private void tick() {
    Duration elapsed = Duration.ofNanos(loop.nanoTime() - lastTickNanos);
    lastTickNanos += elapsed.toNanos();
    Duration longestWait = Collections.max(List.of(elapsed.minus(TICK), data.flushDelay()));
    strain.note(elapsed, longestWait);
    limp.note(elapsed, longestWait);
    review();
    if (farewell != null) {
      farewell.tick(duties, data);
    }
  }

  private void review() {
    Condition now =
        new Condition(farewell != null, strain.isLimping(), limp.isLimping(), data.full());
    if (now.limping() && !condition.limping()) {
      LOG.warn(
          "This broker keeps stalling, or its disk is slow, so it asks others to take its work.");
    } else if (condition.limping() && !now.limping()) {
      LOG.info("This broker has stopped stalling, and takes work again.");
    }
    if (!now.equals(condition)) {
      condition = now;
      onChange.accept(now);
    }
  }
}
