package dev.keel.broker.identity;

import dev.keel.protocol.cluster.FlushWatermark;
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
public final class WatermarkFiles {
  record Saved(long saves, List<FlushWatermark> watermarks) {}

  private static final List<SingleRecordFile<Saved>> FILES =
      Stream.of("marks-a", "marks-b")
          .map(name -> new SingleRecordFile<>(name, 1, Codec.of(Saved.class)))
          .toList();

  private final Disk disk;
  private Saved last;

  /** To lose marks is only to be a worse witness for a while, so damage is passed over. */
  public WatermarkFiles(Disk disk) {
    this.disk = disk;
    this.last =
        FILES.stream()
            .flatMap(file -> file.readIfIntact(disk).stream())
            .max(Comparator.comparingLong(Saved::saves))
            .orElse(new Saved(0, List.of()));
  }

  public List<FlushWatermark> watermarks() {
    return last.watermarks();
  }

  /** Says whether there was room. */
  boolean save(List<FlushWatermark> watermarks) {
    Saved next = new Saved(last.saves() + 1, watermarks);
    try {
      FILES.get((int) (next.saves() % FILES.size())).overwrite(disk, next);
    } catch (DiskFullException full) {
      return false;
    }
    last = next;
    return true;
  }
}
