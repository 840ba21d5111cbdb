package dev.keel.simulator;

import dev.keel.protocol.Mark;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the marks that this thread, and so its simulation, reaches from now on. */
public final class ReachedMarks {
  private final Map<Mark, Long> before = new EnumMap<>(Mark.class);

  public ReachedMarks() {
    for (Mark mark : Mark.values()) {
      before.put(mark, mark.timesOnThisThread());
    }
  }

  public long times(Mark mark) {
    return mark.timesOnThisThread() - before.getOrDefault(mark, 0L);
  }

  public boolean contains(Mark mark) {
    return times(mark) > 0;
  }

  /** A copy, which another thread may read. */
  public List<Mark> toList() {
    return Stream.of(Mark.values()).filter(this::contains).toList();
  }
}
