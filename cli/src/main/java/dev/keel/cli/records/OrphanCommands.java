package dev.keel.cli.records;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.SignalHandler;
import dev.keel.client.ReadRecord;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel orphans}. */
@Command(
    name = "orphans",
    description = "Export, republish and discard the orphaned records that cluster status lists.",
    footer = "  keel orphans export arrivals/7/5d1c0a9be3f24c61")
public final class OrphanCommands {
  private static final String TAILS = "Orphaned tails, as cluster status names them.";

  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  @Command(
      description = "Print orphaned records, as consume would.",
      footer = "  keel orphans export arrivals/7/5d1c0a9be3f24c61 --json")
  void export(
      @Parameters(paramLabel = "TAIL", arity = "1..*", description = TAILS) List<String> names) {
    RecordPrinter printer = new RecordPrinter(output.isJson(), SignalHandler.watch());
    long damaged = 0;
    try (InternalClient client = server.connect()) {
      for (OrphanedTail tail : find(client.clusterAdmin(), names)) {
        var orphans =
            new OrphanedRecords<ReadRecord>(
                List.of(tail),
                (same, from) -> client.clusterAdmin().readOrphans(same, from).join());
        while (orphans.findIntact()) {
          orphans.readIntact(records -> print(printer, records));
        }
        damaged += orphans.damaged();
      }
    }
    failIfAny(damaged);
  }

  @Command(
      description = {
        "Publish orphaned records to their topic again, as they were sent.",
        "It leaves out those that their producers have sent again.",
        "For a day, each is stored only once: you may repeat it, or name every tail of a segment."
      },
      footer = "  keel orphans republish arrivals/7/5d1c0a9be3f24c61")
  void republish(
      // Off, since a group that has had a resend would get the record again. Turn it on where that
      // matters less than its loss (journal/bugs/307-republish-after-the-resends-expired.md).
      @Option(
              names = "--accept-duplicates",
              description =
                  "Go on though resends may have expired, or be in a tail that is not named.")
          boolean acceptDuplicates,
      @Parameters(paramLabel = "TAIL", arity = "1..*", description = TAILS) List<String> names) {
    try (InternalClient client = server.connect()) {
      var republisher = new Republisher(client, CompletableFuture::join);
      republisher.republish(find(client.clusterAdmin(), names), acceptDuplicates);
      long count = republisher.stored();
      output.print(Map.of("count", count), "Stored " + ResultPrinter.count(count, "record") + ".");
      failIfAny(republisher.damaged());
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

  private static void failIfAny(long damaged) {
    if (damaged > 0) {
      throw new CommandException(
          "Damage on the disk has cost "
              + ResultPrinter.count(damaged, "record")
              + ": all the others were read.");
    }
  }

  private void print(RecordPrinter printer, List<ReadRecord> records) {
    if (!output.isJson() && !records.stream().allMatch(OrphanCommands::fitsALine)) {
      throw new CommandException(
          "A record has a header, an event time, a null value, a line break or a tab that a line cannot hold: use --json, or keel orphans republish.");
    }
    if (!printer.print(records)) {
      throw new CommandException("Not all the orphaned records were written: export them again.");
    }
  }

  private static boolean fitsALine(ReadRecord record) {
    return record.headerList().isEmpty()
        && !record.tombstone()
        && record.eventTime().isEmpty()
        && !holds(record.key(), '\t')
        && !holds(record.key(), '\n')
        && !holds(record.value(), '\n');
  }

  private static boolean holds(Bytes bytes, char wanted) {
    return IntStream.range(0, bytes.length())
        .anyMatch(i -> bytes.array()[bytes.offset() + i] == wanted);
  }

  private static List<OrphanedTail> find(ClusterAdmin admin, List<String> names) {
    return names.stream().distinct().map(name -> find(admin, name)).toList();
  }

  private static OrphanedTail find(ClusterAdmin admin, String name) {
    return admin.listOrphans(name.split("/", 2)[0]).join().stream()
        .filter(tail -> tail.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException("keel cluster status lists no orphaned tail '" + name + "'."));
  }
}
