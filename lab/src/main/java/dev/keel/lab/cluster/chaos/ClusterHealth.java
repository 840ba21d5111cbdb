package dev.keel.lab.cluster.chaos;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.traffic.AdmissionLog;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Polls cluster status as an operator who reaches every broker, and waits for repairs. */
final class ClusterHealth {
  private static final int REPLICAS = 3;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  private final ClusterAdmin admin;
  private final int brokers;
  private final ClusterWaiter waiter;
  private String lastSeen = "no answer";

  ClusterHealth(ClusterAdmin admin, int brokers, ClusterWaiter waiter) {
    this.admin = admin;
    this.brokers = brokers;
    this.waiter = waiter;
  }

  /** Waits until every broker is up, every vnode has a leader, and nothing is under-replicated. */
  void awaitWhole() {
    await("the cluster was whole", status -> isWhole(status, brokers));
  }

  void awaitLost(DiskId disk) {
    await(disk + " was taken for lost", status -> !status.view().map().isServing(disk));
  }

  void awaitWholeWithoutOne() {
    if (brokers > REPLICAS) {
      await("the rest had made up for a lost broker", status -> isWhole(status, brokers - 1));
    }
  }

  /** A cluster that has not yet missed a broker says that all is well. */
  void awaitMissing(String broker) {
    await(broker + " was missed", status -> diskOf(broker, status).isEmpty());
  }

  /** The identity under which a broker serves. */
  DiskId awaitDisk(String broker) {
    return diskOf(broker, await(broker + " served", status -> diskOf(broker, status).isPresent()))
        .orElseThrow();
  }

  void awaitNewDisk(String broker, DiskId old) {
    await(broker + " came back as a new disk", status -> hasNewDisk(broker, old, status));
  }

  Tenure awaitTenure(DiskId disk) {
    return await(disk + " was up", status -> status.view().isUp(disk)).view().tenureOf(disk);
  }

  void awaitAdmitted(DiskId disk, Tenure before) {
    await(
        disk + " was admitted in a new tenure",
        status -> status.view().tenureOf(disk).isAfter(before) && isWhole(status, brokers));
  }

  void awaitRebuilt(String broker, DiskId old) {
    await(
        "the old disk of " + broker + " was rebuilt",
        status -> hasNewDisk(broker, old, status) && isWhole(status, brokers));
  }

  /**
   * Asks without a break, so that a claim which is made too soon, and withdrawn, is likely to be
   * seen.
   */
  void awaitFirstClaimOfRepair(String broker, DiskId old) {
    await(
        "a status said that the old disk of " + broker + " was rebuilt",
        Duration.ZERO,
        status -> hasNewDisk(broker, old, status) && isWhole(status, brokers));
  }

  /** Records when brokers are unadmitted, until {@code watcher} is closed. */
  void logAdmissions(FaultLog log, ScheduledExecutorService watcher) {
    var admissions = new AdmissionLog(admin, log);
    Consumer<ClusterView> note =
        view -> {
          view.map()
              .serving()
              .forEach(each -> admissions.noteTenure(each, view.tenureOf(each.disk())));
          admissions.poll();
        };
    var unused =
        watcher.scheduleWithFixedDelay(
            () -> admin.freshView().thenAccept(note).exceptionally(unanswered -> null).join(),
            0,
            BETWEEN_LOOKS.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  Optional<String> coordinatorOf(String group) {
    return admin
        .describeGroup(group)
        .orTimeout(1, TimeUnit.SECONDS)
        .handle((found, failure) -> Optional.ofNullable(found))
        .join()
        .map(found -> found.coordinator().value());
  }

  /** The cluster's state in a few words. */
  String look() {
    status();
    return lastSeen;
  }

  private ClusterStatus await(String what, Predicate<ClusterStatus> wanted) {
    return await(what, BETWEEN_LOOKS, wanted);
  }

  private ClusterStatus await(String what, Duration gap, Predicate<ClusterStatus> wanted) {
    Deadline deadline = Deadline.after(ClusterWaiter.LIMIT);
    while (!deadline.hasPassed()) {
      Optional<ClusterStatus> found = status().filter(wanted);
      if (found.isPresent()) {
        return found.get();
      }
      waiter.pass(gap);
    }
    throw new RoundFailure(
        "It took over %d s until %s: %s."
            .formatted(ClusterWaiter.LIMIT.toSeconds(), what, lastSeen));
  }

  private Optional<ClusterStatus> status() {
    Optional<ClusterStatus> status =
        admin.clusterStatus().handle((found, failure) -> Optional.ofNullable(found)).join();
    lastSeen = status.map(this::describe).orElse("no answer");
    return status;
  }

  private String describe(ClusterStatus status) {
    return "%d of %d brokers up, %d of %d vnodes led, %d under-replicated"
        .formatted(
            up(status).count(),
            brokers,
            status.vnodes().size(),
            status.view().map().ring().vnodes().size(),
            status.underReplicated());
  }

  private static boolean isWhole(ClusterStatus status, int size) {
    return up(status).count() == size && status.isServing() && status.underReplicated() == 0;
  }

  private static boolean hasNewDisk(String broker, DiskId old, ClusterStatus status) {
    return diskOf(broker, status).isPresent() && !status.view().isUp(old);
  }

  private static Optional<DiskId> diskOf(String broker, ClusterStatus status) {
    return up(status).filter(up -> up.id().value().equals(broker)).map(Broker::disk).findFirst();
  }

  private static Stream<Broker> up(ClusterStatus status) {
    return status.view().map().serving().stream()
        .filter(broker -> status.view().isUp(broker.disk()));
  }
}
