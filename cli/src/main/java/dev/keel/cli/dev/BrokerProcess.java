package dev.keel.cli.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.cli.broker.BrokerCommand;
import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;

/** One broker's child process in a dev cluster. Its output is appended to its log. */
final class BrokerProcess {
  private static final int MAX_READ_BYTES = 1 << 20;

  private final DevClusterLayout layout;
  private final int index;
  private final long earlierLogBytes;
  private final Process process;

  BrokerProcess(DevClusterLayout layout, int index) throws IOException {
    this.layout = layout;
    this.index = index;
    this.earlierLogBytes = layout.log(index).toFile().length();
    this.process =
        new ProcessBuilder(layout.command(index))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(layout.log(index).toFile()))
            .start();
  }

  ClusterFile.Entry entry() {
    return new ClusterFile.Entry(
        layout.id(index),
        process.pid(),
        layout.address(index).toString(),
        layout.http(index).toString(),
        layout.grpc(index).toString(),
        layout.kafka(index).toString(),
        layout.data(index).toString(),
        layout.log(index).toString(),
        layout.command(index));
  }

  /** Only the broker's log proves this, since another process may be answering on its ports. */
  boolean isListening() {
    return output().contains(BrokerCommand.LISTENING);
  }

  /** Throws a {@link CommandException} with the broker's last message, if it has ended. */
  void requireAlive() {
    if (!process.isAlive()) {
      String lastMessage =
          output()
              .lines()
              .filter(line -> line.endsWith("."))
              .reduce("It did not start.", (a, b) -> b);
      throw new CommandException(
          CommandException.withAside(
              lastMessage, "from " + layout.id(index) + "; see " + layout.log(index)));
    }
  }

  /** Completes with its exit status. */
  CompletableFuture<Integer> exit() {
    return process.onExit().thenApply(Process::exitValue);
  }

  void askToStop() {
    process.destroy();
  }

  /** Sends SIGKILL after the grace period, since a paused process ignores SIGTERM. */
  void killAfter(Deadline grace) {
    grace.await(() -> !process.isAlive());
    process.destroyForcibly().onExit().join();
  }

  private String output() {
    try (InputStream log = Files.newInputStream(layout.log(index))) {
      log.skipNBytes(earlierLogBytes);
      return new String(log.readNBytes(MAX_READ_BYTES), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("The log " + layout.log(index) + " cannot be read.", e);
    }
  }
}
