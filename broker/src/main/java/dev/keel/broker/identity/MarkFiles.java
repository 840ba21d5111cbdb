package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Mark;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.format.DamageException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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

  public MarkFiles(Disk disk) {
    this.disk = disk;
    this.last =
        FILES.stream()
            .flatMap(file -> readIfWhole(file, disk).stream())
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

  /**
   * To lose marks is to be a worse witness for a while. It costs none of this broker's own data.
   */
  private static Optional<Saved> readIfWhole(SmallFile<Saved> file, Disk disk) {
    try {
      return file.read(disk);
    } catch (DamageException tornOrRotten) {
      return Optional.empty();
    }
  }
}
