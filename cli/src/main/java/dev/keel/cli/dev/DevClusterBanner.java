package dev.keel.cli.dev;

import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.TextTable;
import java.nio.file.Path;

/** The text that {@code keel dev} prints once the cluster is serving. */
final class DevClusterBanner {
  private DevClusterBanner() {}

  static String to(DevClusterLayout layout, ClusterFile cluster, boolean demo) {
    TextTable brokers = new TextTable().row("BROKER", "PID", "ADDRESS", "HTTP", "GRPC", "KAFKA");
    cluster
        .brokers()
        .forEach(
            b ->
                brokers.row(
                    b.id(), b.pid(), b.address(), "http://" + b.http(), b.grpc(), b.kafka()));
    String export =
        layout.address(0).port() == ServerOption.DEV_PORT
            ? ""
            : "  export KEEL_SERVER=" + layout.servers() + "\n";
    Path here = Path.of("").toAbsolutePath();
    Path keel =
        layout.launcher().startsWith(here.resolve("bin"))
            ? here.relativize(layout.launcher())
            : layout.launcher();
    String console = "http://" + layout.http(0) + "/console/";
    String invitation =
        demo
            ? "Watch the demo's ranges split: " + console + "#/topics/" + DemoTraffic.POSITIONS
            : "The console is at " + console;
    return """
        Keel is serving. Data, logs and %1$s are in %2$s.

        %3$s
        %7$s

        In another terminal, try:

        %4$s  %5$s topic create arrivals
          printf 'ship-7\\tdocked\\n' | %5$s produce arrivals
          %5$s consume arrivals --group billing --max 1
          curl http://%6$s/v1/topics/arrivals/records?from=earliest

        Ctrl-C stops the brokers, and keeps their data.
        """
        .formatted(
            ClusterFile.NAME,
            layout.directory(),
            brokers,
            export,
            keel,
            layout.http(0),
            invitation);
  }
}
