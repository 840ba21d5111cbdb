package dev.keel.broker.identity;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.topic.NameRules;
import dev.keel.runtime.Disk;

/**
 * An operator's word that a stopped broker's directory is one of a whole cluster's copies. It gives
 * the directory's map a new cluster id. Every call blocks.
 */
public final class DeclaredRestore {
  /**
   * The lineage of the backup. Until the broker has served, a declaration may be repeated or
   * corrected.
   */
  private static final SingleRecordFile<ClusterLineage> PENDING =
      new SingleRecordFile<>("restore", 1, Codec.of(ClusterLineage.class));

  private final Disk disk;

  public DeclaredRestore(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the new cluster id.
   *
   * @throws KeelException with a plain sentence, if the directory or the name will not do
   */
  public ClusterId declare(String name) {
    NameRules.require("restore", name);
    DiskIdentity identity = DiskIdentity.FILE.read(disk).orElse(null);
    ClusterMap map = identity == null ? null : identity.map();
    if (identity == null || map == null) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST,
          "This directory holds no data of a cluster: put the copy there first, or if its broker has none, just start that.");
    }
    ClusterLineage backup = PENDING.read(disk).orElse(map.lineage());
    if (backup.restores().contains(name)) {
      throw KeelException.refused(
          ErrorCode.CONFLICT,
          "This cluster has been restored as '%s' before: give all the copies a new name."
              .formatted(name));
    }
    ClusterLineage restored = backup.restoredAs(name);
    PENDING.replace(disk, backup);
    identity.with(map.with(restored)).saveTo(disk);
    return restored.id();
  }

  /** Whether the directory has been declared, and has yet to meet a quorum of the other copies. */
  public boolean isPending() {
    return disk.exists(PENDING.name());
  }

  /** From now on a declaration begins another restore. */
  public void complete() {
    if (isPending()) {
      disk.delete(PENDING.name());
      disk.flushDirectory();
    }
  }
}
