package dev.keel.cli.dev;

import dev.keel.cli.admin.InitRetryLoop;
import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.Deadline;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.VnodeStatus;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for a dev cluster's brokers to start, initializes the cluster, and waits until it serves.
 */
final class DevClusterStartup {
  private static final Logger LOG = LoggerFactory.getLogger(DevClusterStartup.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PROBE_MILLIS = 5_000;

  /** Leaders that are about to move would be a surprise to a script, but not worth a long wait. */
  private static final Duration LEADER_BALANCE_WAIT = Duration.ofSeconds(1);

  private final DevClusterLayout layout;
  private final List<BrokerProcess> brokers;
  private final CompletableFuture<Done> interrupt;
  private final Deadline deadline = Deadline.after(TIMEOUT);

  DevClusterStartup(
      DevClusterLayout layout, List<BrokerProcess> brokers, CompletableFuture<Done> interrupt) {
    this.layout = layout;
    this.brokers = brokers;
    this.interrupt = interrupt;
  }

  void complete() {
    try (InternalClient client = InternalClient.connect(layout.servers(), layout.clientOptions())) {
      ClusterAdmin admin = client.clusterAdmin();
      var initRetryLoop =
          new InitRetryLoop(
              layout.brokers(), InitRetryLoop.DEFAULT_VNODES, ClusterMap.DEFAULT_MAX_RECORD_BYTES);
      await("start", () -> brokers.stream().allMatch(BrokerProcess::isListening));
      await("form a cluster", () -> isFormed(initRetryLoop.attempt(admin)));
      await("elect leaders", () -> InitRetryLoop.serving(admin).filter(this::allAreUp).isPresent());
      Deadline.after(LEADER_BALANCE_WAIT)
          .await(
              () ->
                  InitRetryLoop.serving(admin)
                      .filter(DevClusterStartup::hasPreferredLeaders)
                      .isPresent());
      await("answer HTTP", () -> IntStream.range(0, layout.brokers()).allMatch(this::isReady));
    }
  }

  private void await(String step, BooleanSupplier done) {
    boolean inTime =
        deadline.await(
            () -> {
              if (interrupt.isDone()) {
                throw new CommandException("Interrupted before the cluster was serving.");
              }
              brokers.forEach(BrokerProcess::requireAlive);
              return done.getAsBoolean();
            });
    if (!inTime) {
      throw new CommandException(
          "The brokers did not " + step + ": see their logs in " + layout.directory() + ".");
    }
    LOG.debug("The brokers did {}.", step);
  }

  /** A cluster that was formed on an earlier start refuses to be formed again. */
  private static boolean isFormed(Optional<Failure> obstacle) {
    return obstacle.map(failure -> failure.code() == ErrorCode.CONFLICT).orElse(true);
  }

  private boolean allAreUp(ClusterStatus status) {
    ClusterView view = status.view();
    return view.map().roster().stream().map(Broker::disk).filter(view::isUp).count()
        >= layout.brokers();
  }

  /** Whether each vnode is led by its first replica. */
  private static boolean hasPreferredLeaders(ClusterStatus status) {
    ClusterMap map = status.view().map();
    return status.vnodes().stream()
        .map(VnodeStatus::leader)
        .allMatch(hint -> map.replicasOf(hint.vnode()).getFirst().equals(hint.leader()));
  }

  private boolean isReady(int broker) {
    try {
      var probe =
          (HttpURLConnection)
              URI.create("http://" + layout.http(broker) + "/health/ready")
                  .toURL()
                  .openConnection(java.net.Proxy.NO_PROXY);
      probe.setConnectTimeout(PROBE_MILLIS);
      probe.setReadTimeout(PROBE_MILLIS);
      try {
        return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        probe.disconnect();
      }
    } catch (IOException notYet) {
      return false;
    }
  }
}
