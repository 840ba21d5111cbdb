package dev.keel.cli.admin;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.ByteSize;
import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.ProgressPrinter;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.client.DrainProgress;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.BrokerDrains;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.GiveUpPlan;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.protocol.cluster.VnodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel cluster}. */
@Command(
    name = "cluster",
    description = "Form the cluster, see how it is, and change it.",
    footer = "  keel cluster status")
public final class ClusterCommands {
  private static final String BROKER_HELP = "Its name, as keel cluster status shows it.";

  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  @Command(
      description = "Form a cluster, once, of the brokers that have found each other.",
      footer = "  keel cluster init --server alpha:7400 --brokers 5")
  void init(
      @Option(
              names = "--brokers",
              paramLabel = "N",
              defaultValue = "" + InitRetryLoop.MIN_BROKERS,
              description = "How many brokers to wait for. Default: ${DEFAULT-VALUE}.")
          int brokers,
      @Option(
              names = "--vnodes",
              paramLabel = "N",
              defaultValue = "" + InitRetryLoop.DEFAULT_VNODES,
              description = "How many Raft groups share the metadata. Default: ${DEFAULT-VALUE}.")
          int vnodes,
      @Option(
              names = "--max-record-size",
              paramLabel = "SIZE",
              defaultValue = "1MiB",
              description = "The most that one record may hold. Default: ${DEFAULT-VALUE}.")
          ByteSize maxRecord,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              defaultValue = "10s",
              description = "How long to wait for the brokers. Default: ${DEFAULT-VALUE}.")
          Duration wait) {
    ArgumentConverters.require(
        brokers >= InitRetryLoop.MIN_BROKERS, "A cluster needs at least 3 brokers.");
    int maxRecordBytes = Math.clamp(maxRecord.bytes(), 0, Integer.MAX_VALUE);
    try (InternalClient client = server.connect()) {
      ClusterAdmin admin = client.clusterAdmin();
      new InitRetryLoop(brokers, vnodes, maxRecordBytes).complete(admin, Deadline.after(wait));
      if (!Deadline.after(wait).await(() -> InitRetryLoop.serving(admin).isPresent())) {
        throw new CommandException(
            "The cluster is formed but not yet serving: watch keel cluster status.");
      }
      show(admin, admin.clusterStatus().join());
    }
  }

  @Command(
      description = "Show the brokers, what is wrong, and what to do about it.",
      footer = "  keel cluster status --json")
  void status(
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              description = "Wait until there is no problem, and fail if there still is one then.")
          @Nullable Duration wait) {
    try (InternalClient client = server.connect()) {
      ClusterAdmin admin = client.clusterAdmin();
      ClusterStatus status =
          wait == null
              ? admin.clusterStatus().join()
              : new HealthWatch(admin).await(Deadline.after(wait));
      show(admin, status);
      if (wait != null && !HealthWatch.problems(status).isEmpty()) {
        throw new CommandException("The cluster still has problems: stop no other broker.");
      }
    }
  }

  @Command(
      name = "split-vnode",
      description = "Halve the vnode with the most topics and groups, while the cluster serves.",
      footer = "  keel cluster split-vnode --all")
  void splitVnode(
      // Saves a command for each vnode; the time saved was not measured. Off, since no split can be
      // undone. Give it when the whole cluster has outgrown its vnodes
      // (journal/splitting-vnodes.md).
      @Option(names = "--all", description = "Halve every vnode, which doubles their number.")
          boolean all) {
    var progress = new ProgressPrinter();
    IntConsumer showRemaining =
        left -> progress.show("Splitting: " + ResultPrinter.count(left, "vnode") + " to go.");
    int vnodes =
        server.ask(admin -> all ? admin.splitAllVnodes(showRemaining) : admin.splitFullestVnode());
    output.print(Map.of("vnodes", vnodes), "The cluster now has " + vnodes + " vnodes.");
  }

  @Command(
      description =
          "Raise the feature level, once every broker runs the new build. It cannot be lowered.",
      footer = "  keel cluster upgrade")
  void upgrade() {
    int level = server.ask(ClusterAdmin::upgradeCluster);
    output.print(Map.of("featureLevel", level), "The cluster is at feature level " + level + ".");
  }

  @Command(
      description =
          "Move all of a broker's replicas to others, and show the progress. The drain goes on if this is interrupted.",
      footer = "  keel cluster drain gamma:7400")
  void drain(
      @Parameters(paramLabel = "BROKER", description = BROKER_HELP) String broker,
      // Asks for the opposite of a drain, so it is off, and has no gain to measure. Give it to keep
      // a broker after all (journal/zones-load-and-drains.md).
      @Option(names = "--cancel", description = "Let the broker take work again.") boolean cancel) {
    try (InternalClient client = server.connect()) {
      BrokerDrains drains = client.clusterAdmin().drains();
      DrainWatch watch = new DrainWatch(drains, output);
      if (cancel) {
        watch.show(drains.cancel(broker).join());
      } else {
        watch.follow(drains.drain(broker).join(), DrainProgress.State.DRAINED);
      }
    }
  }

  @Command(
      description =
          "Drain a broker, running or not, and take it off the roster. Stop it afterwards.",
      footer = "  keel cluster remove gamma:7400")
  void remove(@Parameters(paramLabel = "BROKER", description = BROKER_HELP) String broker) {
    try (InternalClient client = server.connect()) {
      BrokerDrains drains = client.clusterAdmin().drains();
      new DrainWatch(drains, output)
          .follow(drains.remove(broker).join(), DrainProgress.State.ABSENT);
    }
  }

  @Command(
      name = "give-up",
      description = "Stop waiting for absent brokers. Their disks count as empty, for good.",
      footer = "  keel cluster give-up gamma:7400 --accept-loss")
  void giveUp(
      @Parameters(paramLabel = "BROKER", arity = "0..*", description = BROKER_HELP)
          @Nullable List<String> brokers,
      @Option(names = "--zone", paramLabel = "NAME", description = "All the brokers of this zone.")
          @Nullable String zone,
      // Ends a wait, which is no gain to measure. Off, since the absent disks may have the only
      // copy of a write. Give it once those brokers are off for good, and the report without it
      // has been read (journal/continuity-proof.md).
      @Option(
              names = "--accept-loss",
              description = "Give up what only those disks have. Without it, nothing changes.")
          boolean acceptLoss) {
    List<String> names = brokers == null ? List.of() : brokers;
    ArgumentConverters.require(
        names.isEmpty() == (zone != null), "Name the brokers, or give --zone, but not both.");
    GiveUpPlan plan =
        server.ask(
            admin ->
                zone == null
                    ? admin.giveUps().ofBrokers(names, acceptLoss)
                    : admin.giveUps().ofZone(zone, acceptLoss));
    GiveUpReport.of(plan, acceptLoss).print(output);
  }

  @Command(
      description = "Rebuild a Raft group that has lost its majority for good.",
      footer = "  keel cluster recover root --accept-loss")
  void recover(
      @Parameters(
              paramLabel = "GROUP",
              description = "A vnode's number, vnodes for all that need it, or root.")
          String group,
      // Brings back a Raft group that has no majority, which is no gain to measure. Off, since it
      // gives up acknowledged changes. Give it once the lost brokers are off for good, and the
      // report without it has been read (journal/bugs/43-lost-vnode.md).
      @Option(
              names = "--accept-loss",
              description = "Give up what only the lost replicas had. Without it, nothing changes.")
          boolean acceptLoss) {
    ArgumentConverters.require(
        group.matches("root|vnodes|\\d{1,9}"), "GROUP must be a vnode's number, vnodes or root.");
    if (group.equals("root")) {
      RootRecoveryReport.of(server.ask(admin -> admin.recoverRoot(acceptLoss)), acceptLoss)
          .print(output);
      return;
    }
    try (InternalClient client = server.connect()) {
      ClusterAdmin admin = client.clusterAdmin();
      List<VnodeId> vnodes =
          group.equals("vnodes")
              ? admin.freshView().join().vnodesWithoutMajority()
              : List.of(new VnodeId(Integer.parseInt(group)));
      new VnodeRecoveryCommand(admin.vnodeRecoveries(), output).run(vnodes, acceptLoss);
    }
  }

  private void show(ClusterAdmin admin, ClusterStatus status) {
    output.print(
        ClusterJson.of(status),
        StatusReports.cluster(status, StoppedGroups.find(admin.search(), status)));
  }
}
