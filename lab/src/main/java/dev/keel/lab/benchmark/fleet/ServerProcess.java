package dev.keel.lab.benchmark.fleet;

import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;

/** One operating-system process of a server. Its resource usage stays readable after it exits. */
public final class ServerProcess {
  record Used(double cpuSeconds, long peakResidentBytes, long bytesWritten) {}

  private final Process process;
  private final ProcFs proc;
  private Used used = new Used(0, 0, 0);
  private volatile boolean exitExpected;

  ServerProcess(Process process) {
    this.process = process;
    this.proc = new ProcFs(process.pid());
  }

  ProcFs proc() {
    return proc;
  }

  public boolean isStopped() {
    return proc.isStopped();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public long residentBytes() {
    return proc.residentBytes();
  }

  /** Makes its JVM collect all garbage, and gives what is left; or 0 if it does not answer. */
  public long liveHeapBytes() {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    String total =
        Shell.run(
                "'%s' %d GC.class_histogram | awk '/^Total/ {print $3}'"
                    .formatted(jcmd, process.pid()))
            .output()
            .strip();
    return total.matches("\\d+") ? Long.parseLong(total) : 0;
  }

  /** The exit status, if it ended without having been told to. */
  OptionalInt unexpectedExit() {
    return isAlive() || exitExpected ? OptionalInt.empty() : OptionalInt.of(process.exitValue());
  }

  /** Linux forgets a process as it ends, so this is as of the last call that found it alive. */
  synchronized Used measure() {
    if (isAlive()) {
      double cpuSeconds = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
      used =
          new Used(
              Math.max(used.cpuSeconds(), cpuSeconds),
              Math.max(used.peakResidentBytes(), proc.peakResidentBytes()),
              Math.max(used.bytesWritten(), proc.bytesWritten()));
    }
    return used;
  }

  /** Sends SIGKILL. */
  public void kill() {
    expectExit();
    process.destroyForcibly();
  }

  /** Sends SIGTERM. */
  public void terminate() {
    expectExit();
    process.destroy();
  }

  /** Sends any other signal. A dead process gets none, as its number may be another's by now. */
  public void signal(String name) {
    if (isAlive()) {
      Shell.require("kill -s " + name + " " + process.pid());
    }
  }

  private void expectExit() {
    measure();
    if (isAlive()) {
      exitExpected = true;
    }
  }
}
