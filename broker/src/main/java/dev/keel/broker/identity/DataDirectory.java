package dev.keel.broker.identity;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.runtime.Disk;
import dev.keel.storage.Storage;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.UnknownFormatException;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Opens a broker's data directory at startup: loads or creates its identity, starts a new boot, and
 * quarantines damaged or rolled-back files. Every call blocks.
 */
public final class DataDirectory {
  private final Disk disk;
  private final boolean isNew;
  private DiskIdentity identity;

  private DataDirectory(Disk disk, DiskIdentity identity, boolean isNew) {
    this.disk = disk;
    this.identity = identity;
    this.isNew = isNew;
  }

  /**
   * Loads the identity, or makes one if the directory is empty or is marked for quarantine. This
   * must come before anything else puts a file there.
   *
   * @throws KeelException with a plain sentence, if the directory is not this broker's to use
   */
  public static DataDirectory claim(Disk disk, BrokerId broker, RandomGenerator random) {
    // After a kill, the directory entries that the start relies on may not be durable yet.
    disk.flushDirectory();
    QuarantinedFiles quarantinedFiles = new QuarantinedFiles(disk);
    DiskIdentity last = lastIdentity(disk, quarantinedFiles);
    if (last != null && !last.broker().equals(broker)) {
      throw refusal(
          "This data directory belongs to broker %s, not %s: use that id, or another directory."
              .formatted(last.broker(), broker));
    }
    if (last != null && !quarantinedFiles.hasMarker()) {
      return new DataDirectory(disk, last, false);
    }
    DiskIdentity fresh = DiskIdentity.fresh(broker, last == null ? null : last.map(), random);
    if (quarantinedFiles.hasMarker()) {
      quarantinedFiles.quarantineAll(fresh);
    } else {
      requireEmpty(disk);
      fresh.saveTo(disk);
    }
    return new DataDirectory(disk, fresh, true);
  }

  /** The map of a disk that was given up may be of a history that the cluster has lost. */
  public void forgetMapIf(Predicate<DiskId> isGivenUp) {
    if (isGivenUp.test(identity.disk())) {
      identity = identity.withoutMap();
    }
  }

  /** This boot's identity, once it has {@linkplain #begin begun}. */
  public DiskIdentity identity() {
    return identity;
  }

  /**
   * A disk that has lost its journal and its watermark together would pass for a new one. But only
   * a disk whose storage has been opened gets on the roster.
   *
   * @throws DamageException if this one is on the roster, and has no watermark
   */
  public void checkStorageIsThere() {
    ClusterMap map = identity.map();
    if (map != null && map.broker(identity.disk()).isPresent() && !Storage.hasWatermark(disk)) {
      throw new DamageException("watermark", "is missing or damaged");
    }
  }

  /**
   * Durably records the last boot's final watermark, and begins a new boot. Nothing may be added to
   * the journal before this.
   *
   * @throws DamageException if the journal holds fewer units than it did at an earlier start
   */
  public void begin(long journalUnits, RandomGenerator random) {
    if (isNew) {
      return;
    }
    if (identity.past().stream().anyMatch(end -> end.units() > journalUnits)) {
      throw new DamageException("journal", "has lost writes that an earlier start found in it");
    }
    identity = identity.next(journalUnits, random);
    identity.saveTo(disk);
  }

  /**
   * Gives up the identity permanently. This boot must then end, and the next start quarantines the
   * files.
   */
  public void quarantine(String reason) {
    new QuarantinedFiles(disk).writeMarker(reason);
  }

  private static @Nullable DiskIdentity lastIdentity(Disk disk, QuarantinedFiles quarantinedFiles) {
    try {
      return DiskIdentity.FILE.read(disk).orElse(null);
    } catch (DamageException e) {
      quarantinedFiles.writeMarker(requireNonNull(e.getMessage()));
      return null;
    }
  }

  private static void requireEmpty(Disk disk) {
    // A crash in the very first start may have left a temporary identity file.
    if (!disk.list().stream()
        .allMatch(
            name ->
                name.startsWith(DiskIdentity.FILE.name() + ".")
                    || QuarantinedFiles.isQuarantined(name))) {
      throw refusal(
          "This data directory holds files but no broker's identity: give an empty directory.");
    }
  }

  private static KeelException refusal(String message) {
    return KeelException.refused(ErrorCode.CONFLICT, message);
  }

  /** Refuses, before the journal is read, a directory that may hold what this build cannot read. */
  public void checkFeatureLevel(VersionRange supported) {
    ClusterMap map = identity().map();
    if (map != null && !supported.contains(map.featureLevel())) {
      throw new UnknownFormatException(
          "The data directory", "feature level", map.featureLevel(), supported);
    }
  }
}
