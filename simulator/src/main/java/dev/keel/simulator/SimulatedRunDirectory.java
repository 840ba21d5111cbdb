package dev.keel.simulator;

import dev.keel.common.Bytes;
import dev.keel.runtime.RunDirectory;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine's files in memory. They outlast a process, but not a power cut. */
public final class SimulatedRunDirectory implements RunDirectory {
  /** A task that waits for the disk runs ahead of the timeline, and may be killed meanwhile. */
  private record Change(long atNanos, String name, @Nullable Bytes before) {}

  private final Timeline timeline;
  private final Map<String, Bytes> files = new TreeMap<>();
  private final ArrayDeque<Change> ahead = new ArrayDeque<>();

  SimulatedRunDirectory(Timeline timeline) {
    this.timeline = timeline;
  }

  @Override
  public Optional<Bytes> read(String name) {
    return Optional.ofNullable(files.get(name));
  }

  @Override
  public void write(String name, Bytes contents) {
    note(name, files.put(name, contents));
  }

  @Override
  public void delete(String name) {
    note(name, files.remove(name));
  }

  public Map<String, Bytes> copy() {
    return new TreeMap<>(files);
  }

  /** Call it only while the machine has no process. */
  public void replaceAll(Map<String, Bytes> copy) {
    files.clear();
    files.putAll(copy);
  }

  /** The process has died, so the changes that it had not reached never happen. */
  void abandon() {
    while (!ahead.isEmpty()) {
      Change change = ahead.removeLast();
      if (change.atNanos() > timeline.nowNanos()) {
        files.compute(change.name(), (name, contents) -> change.before());
      }
    }
  }

  private void note(String name, @Nullable Bytes before) {
    ahead.removeIf(change -> change.atNanos() <= timeline.nowNanos());
    SimulatedLoop caller = timeline.running();
    if (caller != null) {
      ahead.add(new Change(caller.nowNanos(), name, before));
    }
  }
}
