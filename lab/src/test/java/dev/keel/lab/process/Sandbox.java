package dev.keel.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.bench.fleet.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * A temporary directory, a block of ports, and the processes started there. Closing it, or ending
 * the JVM, kills them and their descendants and deletes the directory.
 */
public final class Sandbox implements AutoCloseable {
  public static final Path KEEL = Path.of(System.getProperty("keel.home"), "bin", "keel");

  private final Path directory = Unchecked.get(() -> Files.createTempDirectory("keel-"));
  private final PortBlock ports = PortBlock.claim();
  private final List<ProcessHandle> started = new CopyOnWriteArrayList<>();
  private final Thread lastResort = new Thread(this::clear);

  public Sandbox() {
    Runtime.getRuntime().addShutdownHook(lastResort);
  }

  public Path directory() {
    return directory;
  }

  public PortBlock ports() {
    return ports;
  }

  /** Starts {@code bin/keel}. */
  public Child keel(String... arguments) {
    return keel(Map.of(), arguments);
  }

  public Child keel(Map<String, String> environment, String... arguments) {
    return start(
        environment, Stream.concat(Stream.of(KEEL.toString()), Stream.of(arguments)).toList());
  }

  public Child start(Map<String, String> environment, List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().remove("KEEL_SERVER");
    builder.environment().putAll(environment);
    Child child = new Child(builder, directory);
    adopt(child.handle());
    return child;
  }

  /** Has a process killed at the end, even if its parent is dead by then. */
  void adopt(ProcessHandle process) {
    started.add(process);
  }

  @Override
  public void close() {
    clear();
    Runtime.getRuntime().removeShutdownHook(lastResort);
  }

  private void clear() {
    List<ProcessHandle> all =
        started.stream()
            .filter(ProcessHandle::isAlive)
            .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process)))
            .toList();
    all.forEach(Sandbox::kill);
    ports.close();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns once its ports and locks are free. */
  static void kill(ProcessHandle process) {
    process.destroyForcibly();
    assertThat(Deadline.after(Child.PATIENCE).await(() -> !process.isAlive()))
        .as("%s died", process)
        .isTrue();
  }
}
