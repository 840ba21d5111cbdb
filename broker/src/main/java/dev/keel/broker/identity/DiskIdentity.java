package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose data a directory holds, and the runs that have made it.
 *
 * @param boot the run that is using it
 * @param map the last that this broker adopted, or null if it has not been in a cluster yet
 * @param past how far the journal had got after each earlier run, oldest first
 */
public record DiskIdentity(
    DiskId disk, BrokerId broker, Boot boot, @Nullable ClusterMap map, List<FlushWatermark> past) {
  static final SingleRecordFile<DiskIdentity> FILE =
      new SingleRecordFile<>("identity", 2, Codec.of(DiskIdentity.class));

  private static final int MAX_PAST_BOOTS = 256;

  static DiskIdentity fresh(BrokerId broker, @Nullable ClusterMap map, RandomGenerator random) {
    return new DiskIdentity(
        new DiskId(random.nextLong()), broker, bootAfter(new Boot(0), random), map, List.of());
  }

  /** Whether it was made by this very run, so that nobody can remember more of it. */
  public boolean isNew() {
    return past.isEmpty();
  }

  /**
   * Whether this disk has lost something that a peer saw flushed. A mark is held against where its
   * own run ended, so a restored copy cannot hide by writing on until it has as many units.
   */
  public boolean isBehind(FlushWatermark seen) {
    if (seen.boot().equals(boot)) {
      return false;
    }
    for (FlushWatermark end : past) {
      if (end.boot().equals(seen.boot())) {
        return end.units() < seen.units();
      }
    }
    boolean forgotten =
        past.size() == MAX_PAST_BOOTS && seen.boot().value() < past.getFirst().boot().value();
    return !forgotten || past.getFirst().units() < seen.units();
  }

  public DiskIdentity with(ClusterMap newMap) {
    return new DiskIdentity(disk, broker, boot, newMap, past);
  }

  public void saveTo(Disk directory) {
    FILE.replace(directory, this);
  }

  public static boolean isIntactOn(Disk directory) {
    return FILE.readIfIntact(directory).isPresent();
  }

  /** The identity of the next run, which has found {@code units} in the journal. */
  DiskIdentity next(long units, RandomGenerator random) {
    List<FlushWatermark> ends =
        Stream.concat(past.stream(), Stream.of(new FlushWatermark(disk, boot, units)))
            .skip(past.size() == MAX_PAST_BOOTS ? 1 : 0)
            .toList();
    return new DiskIdentity(disk, broker, bootAfter(boot, random), map, ends);
  }

  /** The high half counts starts. The low half is random, as a restored disk repeats a count. */
  private static Boot bootAfter(Boot last, RandomGenerator random) {
    long starts = (last.value() >>> Integer.SIZE) + 1;
    return new Boot((starts << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt()));
  }
}
