package dev.keel.lab.cluster.scale;

import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * One run at scale: all members join at once, records flow, something goes wrong, and it ends.
 *
 * @param rate records a second in each topic
 * @param diskBytesPerSecond how fast each broker writes, or null for no limit
 * @param seconds how long the disturbance lasts
 * @param recoverySeconds how long the run goes on after that
 */
public record ScaleRun(
    long seed,
    int brokers,
    int topicsPerBroker,
    int perClient,
    double rate,
    int paddingBytes,
    @Nullable Long diskBytesPerSecond,
    Disturbance disturbance,
    int seconds,
    int recoverySeconds) {
  public static final String COLUMNS =
      "second,phase,unjoined,offered,delivered,undelivered,p99_ms,max_ms,frames_per_broker,client_frames_per_broker,dials,cpu_share,connections_per_broker,sessions_lost";

  private static final int LONGEST_JOIN_SECONDS = 40;
  private static final int STEADY_SECONDS = 6;
  private static final int DRAIN_SECONDS = 2;

  /**
   * Prints a line of {@link #COLUMNS} for each simulated second, and says whether every member got
   * every record once, in order.
   */
  public boolean run(Consumer<String> lines) {
    ScaleCluster cluster = new ScaleCluster(seed, brokers, storage());
    ScaleLoad load = new ScaleLoad(cluster, brokers * topicsPerBroker, perClient, paddingBytes);
    lines.accept(COLUMNS);
    load.joinAll();
    for (int i = 0; i < LONGEST_JOIN_SECONDS && load.unjoined() > 0; i++) {
      runPhase("join", 1, cluster, load, lines);
    }
    if (diskBytesPerSecond != null) {
      cluster.brokers().forEach(broker -> broker.drive().setWriteSpeed(diskBytesPerSecond));
    }
    load.sendAt(rate);
    double cpuShare = runPhase("steady", STEADY_SECONDS, cluster, load, lines);
    Runnable end = disturbance.begin(cluster, load, cpuShare);
    runPhase("disturbed", seconds, cluster, load, lines);
    end.run();
    runPhase("recovery", recoverySeconds, cluster, load, lines);
    load.sendAt(0);
    runPhase("drain", DRAIN_SECONDS, cluster, load, lines);
    lines.accept(
        "# Undelivered: %d. After a gap, or repeated: %d."
            .formatted(load.undelivered(), load.outOfOrder()));
    return load.undelivered() == 0 && load.outOfOrder() == 0;
  }

  /**
   * A write buffer holds one second of a slow disk's writes, as 128 MiB does of a cloud volume's.
   */
  private StorageSettings storage() {
    return diskBytesPerSecond == null
        ? StorageSettings.SMALL
        : StorageSettings.SMALL.withOverloadBytes(diskBytesPerSecond);
  }

  /** Returns the share of its core that the average broker used in the last second. */
  private double runPhase(
      String phase, int length, ScaleCluster cluster, ScaleLoad load, Consumer<String> lines) {
    double cpuShare = 0;
    for (int i = 0; i < length; i++) {
      long offeredBefore = load.offered();
      long deliveredBefore = load.delivered();
      ScaleCluster.Totals second = cluster.measure(Duration.ofSeconds(1));
      Histogram waits = load.takeWaitsMillis();
      cpuShare = second.brokerCpu().toNanos() / 1e9 / brokers;
      lines.accept(
          String.format(
              Locale.ROOT,
              "%d,%s,%d,%d,%d,%d,%d,%d,%d,%d,%d,%.3f,%d,%d",
              cluster.world().now().toSeconds(),
              phase,
              load.unjoined(),
              load.offered() - offeredBefore,
              load.delivered() - deliveredBefore,
              load.undelivered(),
              waits.getValueAtPercentile(99),
              waits.getMaxValue(),
              second.brokerFrames() / brokers,
              second.clientFrames() / brokers,
              second.dials(),
              cpuShare,
              cluster.connectionsPerBroker(),
              load.sessionsLost()));
    }
    return cpuShare;
  }
}
