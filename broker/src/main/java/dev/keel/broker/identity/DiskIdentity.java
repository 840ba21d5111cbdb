package dev.keel.broker.identity;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity file of a data directory: its disk id, its broker id, and its history of boots.
 *
 * @param boot the boot that is using the directory
 * @param map the last that this broker adopted, or null if it has not been in a cluster yet
 * @param past the flush watermark at the end of each earlier boot, oldest first
 * @param hasJoined whether any map that it has adopted had this disk on the roster
 * @param promised the latest era that it has promised to a recovery of the root, if any
 * @param initializers until there is a map, the brokers that it has let initialize a cluster
 */
public record DiskIdentity(
    DiskId disk,
    BrokerId broker,
    Boot boot,
    @Nullable ClusterMap map,
    List<FlushWatermark> past,
    boolean hasJoined,
    @Nullable Era promised,
    List<MemberState> initializers) {
  /** It stands for the whole directory, so it also rises if a Raft entry changes its meaning. */
  public static final int FORMAT_VERSION = 6;

  private static final int FIRST_RELEASED_VERSION = 5;

  static final SingleRecordFile<DiskIdentity> FILE =
      new SingleRecordFile<>(
          "identity",
          new VersionRange(FIRST_RELEASED_VERSION, FORMAT_VERSION),
          Codec.of(DiskIdentity.class));

  private static final int ANNOUNCED_BOOTS = 4;

  static DiskIdentity fresh(BrokerId broker, @Nullable ClusterMap map, RandomGenerator random) {
    return new DiskIdentity(
        new DiskId(random.nextLong()),
        broker,
        bootAfter(new Boot(0), random),
        map,
        List.of(),
        false,
        null,
        List.of());
  }

  /** Whether this boot created the identity, so that no peer can have seen an earlier watermark. */
  public boolean isNew() {
    return past.isEmpty();
  }

  public DiskHistory history() {
    return new DiskHistory(disk, boot, past);
  }

  /** Whether this disk has lost writes that a peer saw flushed. */
  public boolean isBehind(FlushWatermark seen) {
    return history().isBehind(seen);
  }

  /** The ends of the boots that each connection begins with. */
  List<FlushWatermark> announcedBoots() {
    return lastBoots(ANNOUNCED_BOOTS);
  }

  /** One boot more than is announced, so a peer that was away for them all lacks the first. */
  public BootHistory recentBoots(Tenure tenure) {
    return new BootHistory(disk, boot, lastBoots(ANNOUNCED_BOOTS + 1), tenure);
  }

  private List<FlushWatermark> lastBoots(int count) {
    return List.copyOf(past.subList(Math.max(0, past.size() - count), past.size()));
  }

  public DiskIdentity with(ClusterMap newMap) {
    return new DiskIdentity(
        disk,
        broker,
        boot,
        newMap,
        past,
        hasJoined || newMap.broker(disk).isPresent(),
        promised,
        List.of());
  }

  DiskIdentity withoutMap() {
    return new DiskIdentity(disk, broker, boot, null, past, hasJoined, null, initializers);
  }

  public DiskIdentity promising(Era era) {
    return new DiskIdentity(disk, broker, boot, map, past, hasJoined, era, initializers);
  }

  /** Only its latest state is kept of each. */
  public DiskIdentity withInitializer(MemberState initializer) {
    List<MemberState> all =
        Stream.concat(
                initializers.stream().filter(other -> !other.disk().equals(initializer.disk())),
                Stream.of(initializer))
            .toList();
    return new DiskIdentity(disk, broker, boot, map, past, hasJoined, promised, all);
  }

  public void saveTo(Disk directory) {
    FILE.replace(directory, this);
  }

  public static boolean isIntactOn(Disk directory) {
    return FILE.isIntactOnDevice(directory);
  }

  /** The identity of the next boot, which has found {@code units} in the journal. */
  DiskIdentity next(long units, RandomGenerator random) {
    List<FlushWatermark> ends =
        Stream.concat(past.stream(), Stream.of(new FlushWatermark(disk, boot, units)))
            .skip(past.size() == DiskHistory.MAX_PAST_BOOTS ? 1 : 0)
            .toList();
    return new DiskIdentity(
        disk, broker, bootAfter(boot, random), map, ends, hasJoined, promised, initializers);
  }

  /** The high half counts starts. The low half is random, as a restored disk repeats a count. */
  private static Boot bootAfter(Boot last, RandomGenerator random) {
    long starts = (last.value() >>> Integer.SIZE) + 1;
    return new Boot((starts << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt()));
  }
}
