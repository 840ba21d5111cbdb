package dev.keel.lab.cli;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.lab.cluster.chaos.ChaosFaults;
import dev.keel.lab.cluster.chaos.ChaosPlan;
import dev.keel.lab.cluster.chaos.ChaosReport;
import dev.keel.lab.cluster.chaos.ChaosRun;
import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "chaos",
    description =
        "Put real brokers under load and random faults, and check every promise. Exits 1 on a breach.",
    footer = "%nExample:%n  keel-lab chaos --seed 7 --seconds 300 --json")
final class ChaosCommand implements Callable<Integer> {
  private static final int FEWEST_BROKERS = 3;
  private static final int MOST_BROKERS = 9;

  @Option(names = "--seed", paramLabel = "N", description = "Chooses the faults.")
  long seed = 1;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "For how long there are faults. Healing and checking take a little more.")
  int seconds = 60;

  @Option(names = "--brokers", paramLabel = "N", description = "By default 3 to 9, by the seed.")
  @Nullable Integer brokers;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      completionCandidates = FaultNames.class,
      description = "Only these, and each at least once: ${COMPLETION-CANDIDATES}.")
  List<FaultKind> faultKinds = new ArrayList<>();

  @Option(
      names = "--slack",
      paramLabel = "X",
      description = "Multiplies the deadlines for progress, for a machine that is slow or shared.")
  int slack = 1;

  @Option(
      names = "--server",
      paramLabel = "ADDRS",
      split = ",",
      description =
          "All the brokers of a cluster that is running already. The faults are then yours to do, and to end in time.")
  List<String> servers = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "For disks and logs, which a breach leaves there.")
  Path directory = Workspace.temporary();

  // Puts handshakes under the faults too, which is no gain to measure. Off, like a broker's TLS.
  // Turn it on after a change to TLS or to dialling (journal/tls.md).
  @Option(names = "--tls", description = "Use TLS on every connection. Not with --server.")
  boolean tls;

  // For scripts; off, since people read text. It has no measured gain, and no journal entry.
  @Option(names = "--json", description = "Print one JSON object in place of the list.")
  boolean json;

  static final class FaultNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return ChaosFaults.KINDS.stream().map(FaultKind::name).iterator();
    }
  }

  @Override
  public Integer call() throws IOException {
    ChaosReport report = ChaosRun.run(plan(), Workspace.within(directory));
    if (json) {
      System.out.println(new JsonMapper().writeValueAsString(report.fields()));
    } else {
      print(report.fields(), "");
    }
    if (report.evidence() != null) {
      System.err.println(
          "The history, the logs and the disks are kept in " + report.evidence() + ".");
    }
    return report.violations().isEmpty() ? 0 : 1;
  }

  private static void print(Map<?, ?> fields, String indent) {
    fields.forEach(
        (name, value) -> {
          if (value instanceof Map<?, ?> inner) {
            System.out.println(name);
            print(inner, "  ");
          } else if (!(value instanceof List)) {
            System.out.printf("%-36s %s%n", indent + name, value);
          }
        });
  }

  private ChaosPlan plan() {
    int count =
        brokers != null
            ? brokers
            : FEWEST_BROKERS + Math.floorMod(seed, MOST_BROKERS - FEWEST_BROKERS + 1);
    if (seconds < 1 || slack < 1 || count < FEWEST_BROKERS) {
      throw new IllegalArgumentException(
          "A run needs at least a second, three brokers and a slack of 1.");
    }
    if (tls && !servers.isEmpty()) {
      throw new IllegalArgumentException("--tls needs brokers of its own.");
    }
    return new ChaosPlan(
        seed,
        Duration.ofSeconds(seconds),
        count,
        faultKinds.isEmpty() ? ChaosFaults.KINDS : faultKinds,
        !faultKinds.isEmpty(),
        slack,
        tls,
        servers.stream().map(Address::parse).toList(),
        Path.of(System.getProperty("keel.home", ".")));
  }
}
