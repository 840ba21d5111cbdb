package dev.keel.cli.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.cli.broker.BrokerCommand;
import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;

/** One run of one broker. All that it prints is added to its log. */
final class BrokerProcess {
  private static final int MOST_READ_BYTES = 1 << 20;

  private final Plan plan;
  private final int index;
  private final long earlierLogBytes;
  private final Process process;

  BrokerProcess(Plan plan, int index) throws IOException {
    this.plan = plan;
    this.index = index;
    this.earlierLogBytes = plan.log(index).toFile().length();
    this.process =
        new ProcessBuilder(plan.command(index))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(plan.log(index).toFile()))
            .start();
  }

  ClusterFile.Entry entry() {
    return new ClusterFile.Entry(
        plan.id(index),
        process.pid(),
        plan.address(index).toString(),
        plan.http(index).toString(),
        plan.data(index).toString(),
        plan.log(index).toString(),
        plan.command(index));
  }

  /** Its own word is the only proof, since whatever answers on its ports may be another. */
  boolean isListening() {
    return output().contains(BrokerCommand.LISTENING);
  }

  /** Throws a {@link Problem} with the broker's last words, if it has ended. */
  void requireAlive() {
    if (!process.isAlive()) {
      String lastWords =
          output()
              .lines()
              .filter(line -> line.endsWith("."))
              .reduce("It did not start.", (a, b) -> b);
      throw new Problem(
          Problem.withAside(lastWords, "from " + plan.id(index) + "; see " + plan.log(index)));
    }
  }

  /** Completes with its exit status. */
  CompletableFuture<Integer> exit() {
    return process.onExit().thenApply(Process::exitValue);
  }

  void askToStop() {
    process.destroy();
  }

  /** A process that is paused ignores every request, but not this. */
  void killAfter(Deadline grace) {
    grace.await(() -> !process.isAlive());
    process.destroyForcibly().onExit().join();
  }

  private String output() {
    try (InputStream log = Files.newInputStream(plan.log(index))) {
      log.skipNBytes(earlierLogBytes);
      return new String(log.readNBytes(MOST_READ_BYTES), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("The log " + plan.log(index) + " cannot be read.", e);
    }
  }
}
