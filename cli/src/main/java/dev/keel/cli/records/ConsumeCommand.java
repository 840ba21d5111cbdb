package dev.keel.cli.records;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.ErrorReporter;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.SignalHandler;
import dev.keel.client.Page;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.record.Zstandard;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel consume}. */
@Command(
    name = "consume",
    description = {
      "Print a topic's records as lines of KEY<tab>VALUE, and follow it until interrupted.",
      "A group commits what has been written. Without one, the cursor to resume from is told on standard error."
    },
    footer = "  keel consume arrivals --group billing --max 10")
public final class ConsumeCommand implements Runnable {
  private static final int PAGE_RECORDS = 2_000;
  private static final Duration POLL_WAIT = Duration.ofMillis(100);

  @Parameters(paramLabel = "TOPIC")
  TopicName topic;

  @Option(names = "--group", paramLabel = "G", description = "Read as a member of this group.")
  @Nullable GroupName group;

  @Option(
      names = "--from",
      paramLabel = "START",
      description =
          "Where a reader or a new group begins: earliest (the default), latest, a time such as 2027-01-04T15:00:00Z, a record's timestamp, or a cursor.")
  @Nullable Start from;

  @Option(names = "--max", paramLabel = "N", description = "Stop after this many records.")
  long max = Long.MAX_VALUE;

  @Option(
      names = "--idle",
      paramLabel = "DURATION",
      description = "Stop once no record has come for this long.")
  Duration idle = Duration.ofNanos(Long.MAX_VALUE);

  // Keeps a reader going where it would stop with CURSOR_EXPIRED, which is no gain to measure. Off,
  // since it passes over deleted or lost records without a word. Turn it on where fresh records
  // matter more than all of them (journal/clocks-and-the-floor.md).
  @Option(
      names = "--skip-expired",
      description = "Carry on from the oldest record if retention has overtaken the cursor.")
  boolean skipExpired;

  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  @Override
  public void run() {
    Zstandard.load();
    ArgumentConverters.require(max > 0, "Give --max a number above 0.");
    try (InternalClient client = server.connect()) {
      var interrupt = SignalHandler.watch();
      Start start = from == null ? Start.EARLIEST : from;
      if (from != null && group != null && hasPosition(client, group)) {
        System.err.printf(
            "Group %s has read %s before, so it carries on from its cursor: --from counts only for a new group.%n",
            group, topic);
      }
      RecordSource source =
          group == null
              ? new RecordSource.Standalone(client.read(topic.value(), start).join())
              : new RecordSource.InGroup(
                  client.join(group.value(), List.of(topic.value()), start).join());
      try {
        copy(source, interrupt);
      } finally {
        source.finish();
      }
    }
  }

  /** False if there is no such group. Any other failure is left for the join to report. */
  private boolean hasPosition(InternalClient client, GroupName name) {
    return client
        .clusterAdmin()
        .describeGroup(name.value(), topic::equals)
        .thenCombine(
            client.clusterAdmin().describeTopic(topic.value()),
            (status, current) -> status.committed().positions().containsKey(current.id()))
        .exceptionally(failed -> false)
        .join();
  }

  private void copy(RecordSource source, CompletableFuture<Done> interrupt) {
    RecordPrinter printer = new RecordPrinter(output.isJson(), interrupt);
    Deadline quiet = Deadline.after(idle);
    for (long left = max; left > 0 && !interrupt.isDone(); ) {
      Page page = poll(source, (int) Math.min(left, PAGE_RECORDS));
      if (page == null) {
        continue;
      }
      if (!printer.print(page.records())) {
        return;
      }
      source.written(page);
      left -= page.records().size();
      if (!page.records().isEmpty()) {
        quiet = Deadline.after(idle);
      } else if (quiet.hasPassed()) {
        return;
      }
    }
  }

  /**
   * Null while the records wait for the token's quota. Retention may overtake a slow reader again
   * and again, but each skip moves it forward.
   */
  private @Nullable Page poll(RecordSource source, int count) {
    while (true) {
      try {
        return source.poll(count, POLL_WAIT).join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof KeelException why
            && Failure.of(why).equals(Failure.POLL_OVER_QUOTA)) {
          return null;
        }
        boolean certain = ErrorReporter.is(e, ErrorCode.CURSOR_EXPIRED);
        if (!certain && !ErrorReporter.is(e, ErrorCode.POSSIBLE_GAP)) {
          throw e;
        }
        if (!skipExpired) {
          throw new CommandException(
              (certain
                      ? "Records ahead of the cursor have expired, or were lost and given up: "
                      : "Records may be missing here, since brokers were lost for good: ")
                  + (group == null
                      ? "add --skip-expired to carry on."
                      : "run `keel group skip " + group + "` to let the group carry on."));
        }
        source.skipExpired().join();
      }
    }
  }
}
