package dev.keel.cli.records;

import dev.keel.cli.terminal.Interrupt;
import dev.keel.cli.terminal.Output;
import dev.keel.cli.terminal.Problem;
import dev.keel.cli.terminal.Server;
import dev.keel.client.KeelClient;
import dev.keel.client.produce.Producer;
import dev.keel.client.produce.ProducerOptions;
import dev.keel.protocol.record.NewRecord;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.KeelException;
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

  @Mixin Server server;
  @Mixin Output output;

  private final Receipts receipts = new Receipts();

  @Override
  public void run() {
    var options = ProducerOptions.DEFAULT.withTimeout(timeout).withBufferBytes(BUFFER_BYTES);
    try (KeelClient client = server.connect()) {
      client.admin().describeTopic(topic.value()).join(); // Fail now, not at the first line.
      Lines lines = new Lines(System.in, client.admin().view().join().map().maxRecordBytes());
      Producer producer = client.producer(options);

      // Input may be silent for ever, and a failure or an interrupt must not wait for it.
      var interrupt = Interrupt.watch();
      var sending = CompletableFuture.runAsync(() -> send(lines, producer));
      CompletableFuture.anyOf(sending, receipts.firstFailure(), interrupt).join();
      boolean cutShort = !sending.isDone();
      producer.close();
      producer.flush().join();

      long count = receipts.total();
      String stored = Output.count(count, "record");
      if (cutShort) {
        throw new Problem("Interrupted before the end of the input, with " + stored + " stored.");
      }
      output.print(Map.of("count", count), "Stored " + stored + ".");
    }
  }

  private void send(Lines lines, Producer producer) {
    long line = 1;
    try {
      for (NewRecord record;
          !receipts.firstFailure().isDone() && (record = lines.next()) != null;
          line++) {
        if (!producer.hasRoom()) {
          producer.room().join();
        }
        track(line, producer.send(topic.value(), record));
      }
    } catch (KeelException e) {
      receipts.failed(line, e.failure());
    } catch (IOException e) {
      throw new Problem("Standard input cannot be read: " + e.getMessage() + ".");
    }
  }

  private void track(long line, CompletableFuture<Done> sent) {
    var unused =
        sent.whenComplete(
            (done, error) -> {
              if (error == null) {
                receipts.stored();
              } else {
                receipts.failed(line, ((KeelException) error).failure());
              }
            });
  }
}
