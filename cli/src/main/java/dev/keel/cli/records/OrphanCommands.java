package dev.keel.cli.records;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.SignalHandler;
import dev.keel.client.KeelClient;
import dev.keel.client.admin.Admin;
import dev.keel.client.admin.ClusterStatus;
import dev.keel.client.read.ReadRecord;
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
    try (KeelClient client = server.connect()) {
      for (OrphanedTail tail : find(client.admin(), names)) {
        for (long from = tail.from(); from < tail.to(); ) {
          List<ReadRecord> records = client.admin().readOrphans(tail, from).join();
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
    try (KeelClient client = server.connect()) {
      for (OrphanedTail tail : find(client.admin(), names)) {
        client.admin().discardOrphans(tail).join();
        records += tail.records();
      }
    }
    output.print(
        Map.of("discarded", records), "Discarded " + ResultPrinter.count(records, "record") + ".");
  }

  private static List<OrphanedTail> find(Admin admin, List<String> names) {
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
