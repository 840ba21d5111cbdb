package dev.keel.cli.dev;

import dev.keel.cli.admin.InitRetryLoop;
import dev.keel.cli.broker.PortCheck;
import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.SignalHandler;
import dev.keel.client.KeelClient;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.gateway.json.Json;
import dev.keel.runtime.real.RealDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keel dev}. */
@Command(
    name = "dev",
    description = {
      "Run a cluster on this machine, until interrupted.",
      "Its data is kept for the next start. Once it serves, DIR/cluster.json says how to kill and restart each broker."
    },
    footer = "  keel dev --dir scratch --port 9000")
public final class DevCommand implements Runnable {
  private static final Duration GRACE = Duration.ofSeconds(2);

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "How many. Default: ${DEFAULT-VALUE}.")
  int count = InitRetryLoop.MIN_BROKERS;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = "${sys:keel.home}/.keel/dev",
      description = "For data and logs. Default: .keel/dev in the project.")
  Path directory;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "Broker i, from 0, has PORT+2i, PORT+2i+1 for HTTP, PORT+2i+100 for gRPC, and PORT+2i+101 for Kafka. Default: ${DEFAULT-VALUE}.")
  int port = ServerOption.DEV_PORT;

  // Gives the console something to show; its load was not measured. Off, since it writes invented
  // records into the cluster. Turn it on for a first look at Keel (journal/console.md).
  @Option(
      names = "--demo",
      description =
          "Publish and consume invented vessel traffic, whose ranges split and merge in the console.")
  boolean demo;

  @Override
  public void run() {
    ArgumentConverters.require(
        count >= InitRetryLoop.MIN_BROKERS, "A cluster needs at least 3 brokers.");
    ArgumentConverters.require(
        2L * count <= DevClusterLayout.NEXT_HUNDRED,
        "A dev cluster has ports for at most 50 brokers.");
    ArgumentConverters.require(
        port > 0 && port + 2L * count + DevClusterLayout.NEXT_HUNDRED <= 65_536,
        "Give a --port that leaves a hundred, and two for each broker, below 65536.");
    Path launcher = Path.of(System.getProperty("keel.home"), "bin", "keel");
    DevClusterLayout layout =
        new DevClusterLayout(launcher, directory.toAbsolutePath(), port, count);
    CompletableFuture<Done> interrupt = SignalHandler.watch();
    List<BrokerProcess> brokers = new ArrayList<>();

    try (RealDisk locked = RealDisk.open(layout.directory())) {
      locked.delete(ClusterFile.NAME);
      try {
        launch(layout, brokers);
        new DevClusterStartup(layout, brokers, interrupt).complete();
        var file = new ClusterFile(brokers.stream().map(BrokerProcess::entry).toList());
        locked.replace(ClusterFile.NAME, Bytes.utf8(Json.print(file) + "\n"));
        brokers.forEach(broker -> reportExit(broker, interrupt));
        String banner = DevClusterBanner.to(layout, file, demo);
        if (demo) {
          runDemo(layout, banner, interrupt);
        } else {
          System.out.print(banner);
          interrupt.join();
        }
      } finally {
        stop(brokers);
      }
    }
  }

  /** The banner links to a topic, so it waits until the topic exists. */
  private static void runDemo(
      DevClusterLayout layout, String banner, CompletableFuture<Done> interrupt) {
    KeelClient client = KeelClient.connect(layout.servers(), layout.clientOptions());
    try {
      DemoTraffic traffic = new DemoTraffic(client);
      System.out.print(banner);
      traffic.publishUntil(interrupt);
    } finally {
      // Ctrl-C has reached the brokers too, so the members may be unable to leave their groups.
      Deadline.after(GRACE).await(client.shutDown()::isDone);
    }
  }

  /** Ports are checked first, or a broker that did start might join a stranger's cluster. */
  private static void launch(DevClusterLayout layout, List<BrokerProcess> brokers) {
    String advice = "stop what is there, or choose other ports with --port";
    for (int i = 0; i < layout.brokers(); i++) {
      PortCheck.requireFree(layout.address(i), advice);
      PortCheck.requireFree(layout.http(i), advice);
      PortCheck.requireFree(layout.grpc(i), advice);
      PortCheck.requireFree(layout.kafka(i), advice);
    }
    try {
      for (int i = 0; i < layout.brokers(); i++) {
        brokers.add(new BrokerProcess(layout, i));
      }
    } catch (IOException e) {
      throw new CommandException("A broker cannot be started: " + e.getMessage() + ".");
    }
  }

  private static void reportExit(BrokerProcess broker, CompletableFuture<Done> interrupt) {
    var unused =
        broker
            .exit()
            .thenAccept(
                status -> {
                  if (!interrupt.isDone()) {
                    System.out.printf(
                        "%s has ended, with status %d. Its command is in %s.%n",
                        broker.entry().id(), status, ClusterFile.NAME);
                  }
                });
  }

  private static void stop(List<BrokerProcess> brokers) {
    brokers.forEach(BrokerProcess::askToStop);
    Deadline grace = Deadline.after(GRACE);
    brokers.forEach(broker -> broker.killAfter(grace));
  }
}
