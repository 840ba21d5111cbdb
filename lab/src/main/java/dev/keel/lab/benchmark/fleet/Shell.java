package dev.keel.lab.benchmark.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Runs the machine's own short commands, for what Java cannot do. */
final class Shell {
  record Ended(int status, String output) {}

  private Shell() {}

  /** Throws with the script's own words if any line of it fails. */
  static void require(String script) {
    Ended ended = run(script);
    if (ended.status() != 0) {
      throw new IllegalStateException(ended.output().lines().findFirst().orElse(script));
    }
  }

  static Ended run(String script) {
    Process shell = start(new ProcessBuilder("bash", "-ec", script).redirectErrorStream(true));
    try {
      ChildProcesses.awaitExit(shell);
      byte[] output = shell.getInputStream().readAllBytes();
      return new Ended(shell.exitValue(), new String(output, StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      shell.destroyForcibly();
    }
  }

  static Process start(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
