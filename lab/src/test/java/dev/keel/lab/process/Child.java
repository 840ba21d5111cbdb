package dev.keel.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.protocol.Bytes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A process that a test started. What it prints goes to files, so it never waits for the test. */
public final class Child {
  /** Only a bound on a test that has gone wrong. Nothing is asserted about speed. */
  static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Process process;
  private final Path stdout;
  private final Path stderr;

  Child(ProcessBuilder builder, Path scratch) {
    this.stdout = Unchecked.get(() -> Files.createTempFile(scratch, "", ".out"));
    this.stderr = Unchecked.get(() -> Files.createTempFile(scratch, "", ".err"));
    this.process =
        Unchecked.get(
            builder.redirectOutput(stdout.toFile()).redirectError(stderr.toFile())::start);
  }

  public ProcessHandle handle() {
    return process.toHandle();
  }

  /** Writes to its standard input. */
  public Child type(byte[] input) {
    Unchecked.run(() -> process.getOutputStream().write(input));
    Unchecked.run(process.getOutputStream()::flush);
    return this;
  }

  /** Waits until it has printed {@code text}, on either stream. */
  public Child awaitOutput(String text) {
    await("did not print " + text, () -> !process.isAlive() || printed().contains(text));
    assertThat(printed()).contains(text);
    return this;
  }

  /** Ends its input, and waits for it to end. */
  public Ran finish() {
    Unchecked.run(process.getOutputStream()::close);
    return awaitExit();
  }

  public Ran awaitExit() {
    await("did not end", () -> !process.isAlive());
    return new Ran(process.exitValue(), read(stdout), read(stderr).toUtf8());
  }

  /** Sends a signal such as {@code TERM}, and waits for it to end. */
  public Ran stop(String signal) {
    signal(process.pid(), signal);
    return awaitExit();
  }

  public String printed() {
    return read(stdout).toUtf8() + read(stderr).toUtf8();
  }

  static void signal(long pid, String signal) {
    var kill = new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid);
    assertThat(Unchecked.get(() -> kill.start().waitFor())).as("%s", kill.command()).isZero();
  }

  private void await(String failure, BooleanSupplier condition) {
    if (!Deadline.after(PATIENCE).await(condition)) {
      throw new AssertionError("Process " + process.pid() + " " + failure + ":\n" + printed());
    }
  }

  private static Bytes read(Path file) {
    return Bytes.wrap(Unchecked.get(() -> Files.readAllBytes(file)));
  }
}
