package dev.keel.cli.records;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.common.Done;
import dev.keel.common.Outcome;
import dev.keel.protocol.result.Failure;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the stored records of {@code keel produce}, and keeps the earliest failure. Thread-safe.
 */
final class ProduceResults {
  private final CompletableFuture<Done> firstFailure = new CompletableFuture<>();
  private long stored;
  private long failedLine = Long.MAX_VALUE;
  private @Nullable Failure failure;
  private Outcome outcome = Outcome.REFUSED;

  synchronized void stored() {
    stored++;
  }

  synchronized void failed(long line, Failure why) {
    if (line < failedLine) {
      failedLine = line;
      failure = why;
    }
    if (!why.isRefusal()) {
      outcome = Outcome.UNKNOWN;
    }
    firstFailure.complete(Done.DONE);
  }

  CompletableFuture<Done> firstFailure() {
    return firstFailure;
  }

  /**
   * How many records were stored, or else a {@link CommandException} about the earliest that
   * failed.
   */
  synchronized long total() {
    if (failure == null) {
      return stored;
    }
    String aside =
        "at line " + failedLine + ", with " + ResultPrinter.count(stored, "record") + " stored";
    String doubt = outcome == Outcome.UNKNOWN ? " and the outcome of others unknown" : "";
    throw new CommandException(CommandException.withAside(failure.message(), aside + doubt));
  }
}
