package dev.keel.broker.identity;

import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;

/**
 * The file with this broker's copy of the list of access tokens. It holds hashes, and no secret.
 */
public final class AccessListFile {
  private static final SingleRecordFile<AccessList> FILE =
      new SingleRecordFile<>("access-tokens", 1, Codec.of(AccessList.class));

  private AccessListFile() {}

  /** A damaged file reads as an empty list, which admits no token until gossip has refilled it. */
  public static AccessList read(Disk disk) {
    return FILE.readIfIntact(disk).orElse(AccessList.EMPTY);
  }

  public static void replace(Disk disk, AccessList list) {
    FILE.replace(disk, list);
  }
}
