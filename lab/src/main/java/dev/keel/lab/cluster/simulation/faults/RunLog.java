package dev.keel.lab.cluster.simulation.faults;

import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Counts the faults and triggers of a run, and prints a line about each during a replay. */
public final class RunLog {
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private final Consumer<String> reader;

  public RunLog(Consumer<String> reader) {
    this.reader = reader;
  }

  public void note(String line) {
    reader.accept(line);
  }

  public void count(String kind, Enum<?> which, long times) {
    counts.merge(nameOf(kind, which), times, Long::sum);
  }

  public void count(FaultCase made) {
    count(made, 1);
  }

  public void count(FaultCase made, long times) {
    if (times > 0) {
      count("fault_cases", made, times);
    }
  }

  public static String nameOf(String kind, Enum<?> which) {
    return kind + "." + which.name().toLowerCase(Locale.ROOT);
  }

  public SortedMap<String, Long> counts() {
    return counts;
  }
}
