package dev.keel.cli.broker;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.BrokerNode;
import dev.keel.broker.BrokerSettings;
import dev.keel.broker.ProcessSupervisor;
import dev.keel.broker.identity.DiskQuarantinedException;
import dev.keel.cli.metrics.MetricsEndpoint;
import dev.keel.cli.terminal.CommandException;
import dev.keel.common.Done;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.RunDirectory;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.RealDisk;
import dev.keel.runtime.real.RealHost;
import dev.keel.runtime.real.RealRunDirectory;
import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.storage.space.DiskFullRetries;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/** Runs this process's broker, and restarts it within the process when it asks for that. */
final class LocalBroker implements ProcessSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(LocalBroker.class);

  private record Boot(RealHost host, RealDisk disk, Optional<RealRunDirectory> runDirectory) {
    void end() {
      host.close();
      disk.close();
      runDirectory.ifPresent(RealRunDirectory::close);
    }
  }

  private final Path data;
  private final Optional<Path> runDirectory;
  private final BrokerSettings settings;
  private final @Nullable BrokerTls tls;
  private final Authenticator authenticator;
  private final MetricsEndpoint metrics;
  private final CompletableFuture<Done> stop;
  private volatile @Nullable BrokerNode node;
  private @Nullable Boot boot;

  /** {@code stop} is failed if the broker cannot go on. */
  LocalBroker(
      Path data,
      Optional<Path> runDirectory,
      BrokerSettings settings,
      @Nullable BrokerTls tls,
      Authenticator authenticator,
      MetricsEndpoint metrics,
      CompletableFuture<Done> stop) {
    this.authenticator = authenticator;
    this.metrics = metrics;
    this.data = data;
    this.runDirectory = runDirectory;
    this.settings = settings;
    this.tls = tls;
    this.stop = stop;
  }

  /** Waits for free space, if the disk has none even for the first small files. */
  synchronized void start() {
    for (boolean warned = false; ; warned = true) {
      try {
        startRetryingAfterQuarantine();
        return;
      } catch (DiskFullException full) {
        if (stop.isDone()) {
          throw full;
        }
        if (!warned) {
          LOG.warn("The broker will start once there is room in {}.", data);
        }
        LockSupport.parkNanos(DiskFullRetries.STARTUP.toNanos());
      }
    }
  }

  BrokerNode node() {
    return requireNonNull(node, "The broker has not been started.");
  }

  @Override
  public void stop(String reason) {
    stop.completeExceptionally(new CommandException(reason));
  }

  /** The caller is one of the loops that must end first. */
  @Override
  public void restart() {
    Thread.ofPlatform()
        .name("keel-restart")
        .uncaughtExceptionHandler((thread, fatal) -> halt(fatal))
        .start(this::start);
  }

  private void startRetryingAfterQuarantine() {
    try {
      startBoot();
    } catch (DiskQuarantinedException damaged) {
      startBoot();
    }
  }

  private void startBoot() {
    if (boot != null) {
      boot.end();
    }
    boot =
        new Boot(
            new RealHost("keel", LocalBroker::halt, metrics.host(), tls),
            RealDisk.open(data),
            runDirectory.map(path -> new RealRunDirectory(path, settings.id(), data)));
    boot.disk().timeFlushes(metrics.host()::flushed);
    node =
        BrokerNode.start(
            boot.host(),
            boot.disk(),
            boot.runDirectory().map(RunDirectory.class::cast).orElse(RunDirectory.NONE),
            settings,
            authenticator,
            metrics.broker(),
            this);
  }

  /** After a failed flush or a broken invariant, nothing in memory can be trusted. */
  private static void halt(Throwable fatal) {
    try {
      LOG.error("The broker cannot go on, and stops.", fatal);
    } finally {
      Runtime.getRuntime().halt(ExitCode.SOFTWARE);
    }
  }
}
