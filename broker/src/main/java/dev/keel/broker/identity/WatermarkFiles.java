package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the peers' flush watermarks in two files, overwritten in turn. A save then costs one fsync
 * and takes no new space, and a power cut can tear only one of them. Every call blocks.
 */
public final class WatermarkFiles {
  record Saved(long saves, List<FlushWatermark> watermarks, @Nullable Boot restoredAloneThrough) {}

  private static final List<SingleRecordFile<Saved>> FILES =
      Stream.of("marks-a", "marks-b")
          .map(name -> new SingleRecordFile<>(name, 1, Codec.of(Saved.class)))
          .toList();

  private final Disk disk;
  private Saved last;

  /**
   * Ignores a damaged file, since lost watermarks only weaken the peers' rollback checks for a
   * while.
   */
  public WatermarkFiles(Disk disk) {
    this.disk = disk;
    this.last =
        FILES.stream()
            .flatMap(file -> file.readIfIntact(disk).stream())
            .max(Comparator.comparingLong(Saved::saves))
            .orElse(new Saved(0, List.of(), null));
  }

  public List<FlushWatermark> watermarks() {
    return last.watermarks();
  }

  @Nullable Boot restoredAloneThrough() {
    return last.restoredAloneThrough();
  }

  /** Says whether there was space. */
  boolean save(List<FlushWatermark> watermarks, @Nullable Boot restoredAloneThrough) {
    Saved next = new Saved(last.saves() + 1, watermarks, restoredAloneThrough);
    try {
      FILES.get((int) (next.saves() % FILES.size())).overwrite(disk, next);
    } catch (DiskFullException full) {
      return false;
    }
    last = next;
    return true;
  }
}
