package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Mark;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a broker keeps the marks that it has seen: two files, overwritten in turn. A save then
 * costs one flush and takes no new room, and a power cut can tear only one of them. Every call
 * blocks.
 */
public final class MarkFiles {
  record Saved(long saves, List<Mark> marks) {}

  private static final List<SmallFile<Saved>> FILES =
      Stream.of("marks-a", "marks-b")
          .map(name -> new SmallFile<>(name, 1, Codec.of(Saved.class)))
          .toList();

  private final Disk disk;
  private Saved last;

  /** To lose marks is only to be a worse witness for a while, so damage is passed over. */
  public MarkFiles(Disk disk) {
    this.disk = disk;
    this.last =
        FILES.stream()
            .flatMap(file -> file.readIfWhole(disk).stream())
            .max(Comparator.comparingLong(Saved::saves))
            .orElse(new Saved(0, List.of()));
  }

  public List<Mark> marks() {
    return last.marks();
  }

  /** Says whether there was room. */
  boolean save(List<Mark> marks) {
    Saved next = new Saved(last.saves() + 1, marks);
    try {
      FILES.get((int) (next.saves() % FILES.size())).overwrite(disk, next);
    } catch (DiskFullException full) {
      return false;
    }
    last = next;
    return true;
  }
}
