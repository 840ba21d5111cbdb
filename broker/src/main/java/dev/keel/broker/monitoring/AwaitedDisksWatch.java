package dev.keel.broker.monitoring;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and reports the absent disks that this broker's replica sets have long been waiting for. */
public final class AwaitedDisksWatch {
  private static final Logger LOG = LoggerFactory.getLogger(AwaitedDisksWatch.class);

  /** A wait counts once two samples in a row show it, as brokers never start at quite one time. */
  public static final Duration PERIOD = Duration.ofSeconds(1);

  private final Supplier<Stream<DiskId>> awaitedNow;
  private final Consumer<List<DiskId>> report;
  private Set<DiskId> lastSample = Set.of();
  private List<DiskId> reported = List.of();

  public AwaitedDisksWatch(Supplier<Stream<DiskId>> awaitedNow, Consumer<List<DiskId>> report) {
    this.awaitedNow = awaitedNow;
    this.report = report;
  }

  public void sample(ClusterView view) {
    Set<DiskId> sample =
        awaitedNow
            .get()
            .filter(disk -> !view.isUp(disk))
            .collect(Collectors.toCollection(TreeSet::new));
    List<DiskId> lasting = sample.stream().filter(lastSample::contains).toList();
    lastSample = sample;
    if (!reported.containsAll(lasting)) {
      LOG.warn(
          "Some replica sets wait for brokers {}, since another broker may have lost writes. Start them, or see keel cluster give-up.",
          view.namesOf(lasting));
    }
    if (!lasting.equals(reported)) {
      reported = lasting;
      report.accept(lasting);
    }
  }
}
