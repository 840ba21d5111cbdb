package dev.keel.lab.benchmark.fleet;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Processes that end with this object or with the JVM, even one that is killed outright. */
public final class ChildProcesses implements AutoCloseable {
  private static final List<String> DIE_WITH_PARENT = List.of("setpriv", "--pdeathsig", "KILL");
  private static final long TIMEOUT_SECONDS = 30;

  /** To Linux a parent is a thread, so every child is started by one that outlives it. */
  private final ExecutorService parent =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("parent").daemon().factory());

  private final List<Process> started = new ArrayList<>();
  private final ExitHook exit = new ExitHook(this::killAll);

  /** Starts a process, whose output and errors are added to {@code log}. */
  public synchronized Process start(List<String> command, Path log) {
    if (parent.isShutdown()) {
      throw new IllegalStateException("The run is over, so no process may start.");
    }
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(DIE_WITH_PARENT.stream(), command.stream()).toList())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    Process child = CompletableFuture.supplyAsync(() -> Shell.start(builder), parent).join();

    started.add(child);
    return child;
  }

  /** Kills them and their descendants, and returns once their ports and files are free. */
  @Override
  public void close() {
    exit.close();
  }

  private synchronized void killAll() {
    List<ProcessHandle> descendants =
        started.stream().filter(Process::isAlive).flatMap(Process::descendants).toList();
    started.forEach(Process::destroyForcibly);
    descendants.forEach(ProcessHandle::destroyForcibly);
    parent.shutdown();
    // The JDK awaits an exit by number, and that of a process long dead may be another's by now.
    started.stream().filter(Process::isAlive).forEach(ChildProcesses::awaitExit);
  }

  /** It waits even on an interrupted thread, which is just the kind that cleans up. */
  static void awaitExit(Process process) {
    process.onExit().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
