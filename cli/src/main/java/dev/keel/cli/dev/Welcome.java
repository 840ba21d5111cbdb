package dev.keel.cli.dev;

import dev.keel.cli.terminal.Server;
import dev.keel.cli.terminal.Table;
import java.nio.file.Path;

/** What a dev cluster says once it serves. */
final class Welcome {
  private Welcome() {}

  static String to(Plan plan, ClusterFile cluster) {
    Table brokers = new Table().row("BROKER", "PID", "ADDRESS", "HTTP");
    cluster.brokers().forEach(b -> brokers.row(b.id(), b.pid(), b.address(), "http://" + b.http()));
    String export =
        plan.address(0).port() == Server.DEV_PORT
            ? ""
            : "  export KEEL_SERVER=" + plan.servers() + "\n";
    Path here = Path.of("").toAbsolutePath();
    Path keel =
        plan.launcher().startsWith(here.resolve("bin"))
            ? here.relativize(plan.launcher())
            : plan.launcher();
    return """
        Keel is serving. Data, logs and %1$s are in %2$s.

        %3$s
        In another terminal, try:

        %4$s  %5$s topic create arrivals
          printf 'ship-7\\tdocked\\n' | %5$s produce arrivals
          %5$s consume arrivals --group billing --max 1
          curl http://%6$s/v1/topics/arrivals/records?from=earliest

        Ctrl-C stops the brokers, and keeps their data.
        """
        .formatted(ClusterFile.NAME, plan.directory(), brokers, export, keel, plan.http(0));
  }
}
