package dev.keel.cli.records;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.SignalHandler;
import dev.keel.client.ReadRecord;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code keel orphans}. */
@Command(
    name = "orphans",
    description = "Export and discard the orphaned records that cluster status lists.",
    footer = "  keel orphans export arrivals/7/5d1c0a9be3f24c61")
public final class OrphanCommands {
  private static final String TAILS = "Orphaned tails, as cluster status names them.";

  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  @Command(
      description = "Print orphaned records, as consume would.",
      footer = "  keel orphans export arrivals/7/5d1c0a9be3f24c61 | keel produce arrivals")
  void export(
      @Parameters(paramLabel = "TAIL", arity = "1..*", description = TAILS) List<String> names) {
    RecordPrinter printer = new RecordPrinter(output.isJson(), SignalHandler.watch());
    try (InternalClient client = server.connect()) {
      for (OrphanedTail tail : find(client.clusterAdmin(), names)) {
        for (long from = tail.from(); from < tail.to(); ) {
          List<ReadRecord> records = client.clusterAdmin().readOrphans(tail, from).join();
          if (!printer.print(records)) {
            throw new CommandException(
                "Not all the orphaned records were written: export them again.");
          }
          from += records.size();
        }
      }
    }
  }

  @Command(
      description = "Give up orphaned records for good.",
      footer = "  keel orphans discard arrivals/7/5d1c0a9be3f24c61")
  void discard(
      @Parameters(paramLabel = "TAIL", arity = "1..*", description = TAILS) List<String> names) {
    long records = 0;
    try (InternalClient client = server.connect()) {
      for (OrphanedTail tail : find(client.clusterAdmin(), names)) {
        client.clusterAdmin().discardOrphans(tail).join();
        records += tail.records();
      }
    }
    output.print(
        Map.of("discarded", records), "Discarded " + ResultPrinter.count(records, "record") + ".");
  }

  private static List<OrphanedTail> find(ClusterAdmin admin, List<String> names) {
    ClusterStatus status = admin.clusterStatus().join();
    return names.stream().distinct().map(name -> find(status, name)).toList();
  }

  private static OrphanedTail find(ClusterStatus status, String name) {
    return status.orphanedTails().stream()
        .filter(tail -> tail.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException("keel cluster status lists no orphaned tail '" + name + "'."));
  }
}
