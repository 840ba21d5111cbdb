package dev.keel.cli.records;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.SignalHandler;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.protocol.record.Zstandard;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel produce}. */
@Command(
    name = "produce",
    description = {
      "Publish lines of KEY<tab>VALUE from standard input.",
      "A line with no tab is a value with an empty key. It stops at the first record that fails."
    },
    footer = "  printf 'ship-7\\tdocked\\n' | keel produce arrivals")
public final class ProduceCommand implements Runnable {
  private static final long BUFFER_BYTES = 16 << 20;

  @Parameters(paramLabel = "TOPIC")
  TopicName topic;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "1m",
      description = "How long each record is tried for. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(
      names = "--input",
      paramLabel = "FORMAT",
      defaultValue = "text",
      description =
          "text, in UTF-8; raw, to pass any bytes unchanged; or json: lines as 'keel consume --json' prints them, with headers, tombstones and event times. Default: text.")
  RecordLineReader.Format format;

  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  private final ProduceResults results = new ProduceResults();

  @Override
  public void run() {
    Zstandard.load();
    var options = ProducerOptions.DEFAULT.withTimeout(timeout).withBufferBytes(BUFFER_BYTES);
    try (InternalClient client = server.connect()) {
      client.clusterAdmin().describeTopic(topic.value()).join(); // Fail now, not at the first line.
      RecordLineReader lines =
          new RecordLineReader(
              System.in, client.clusterAdmin().view().join().map().maxRecordBytes(), format);
      Producer producer = client.producer(options);

      // Input may be silent for ever, and a failure or an interrupt must not wait for it.
      var interrupt = SignalHandler.watch();
      var sending = CompletableFuture.runAsync(() -> send(lines, producer));
      CompletableFuture.anyOf(sending, results.firstFailure(), interrupt).join();
      boolean cutShort = !sending.isDone();
      producer.close();
      producer.flush().join();

      long count = results.total();
      String stored = ResultPrinter.count(count, "record");
      if (cutShort) {
        throw new CommandException(
            "Interrupted before the end of the input, with " + stored + " stored.");
      }
      output.print(Map.of("count", count), "Stored " + stored + ".");
    }
  }

  private void send(RecordLineReader lines, Producer producer) {
    try {
      for (NewRecord record;
          !results.firstFailure().isDone() && (record = lines.next()) != null; ) {
        if (!producer.hasRoom()) {
          producer.room().join();
        }
        track(lines.lineNumber(), producer.send(topic.value(), record));
      }
    } catch (KeelException e) {
      results.failed(lines.lineNumber(), Failure.of(e));
    } catch (IOException e) {
      throw new CommandException("Standard input cannot be read: " + e.getMessage() + ".");
    }
  }

  private void track(long line, CompletableFuture<?> sent) {
    var unused =
        sent.whenComplete(
            (done, error) -> {
              if (error == null) {
                results.stored();
              } else {
                results.failed(line, Failure.of((KeelException) error));
              }
            });
  }
}
