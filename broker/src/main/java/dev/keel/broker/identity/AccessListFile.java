package dev.keel.broker.identity;

import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files with this broker's copy of the list of access tokens. They hold hashes, and no secret.
 * There are two alike, since this may be the only broker up that knows of a revocation.
 */
public final class AccessListFile {
  private static final List<SingleRecordFile<AccessList>> FILES =
      Stream.of("access-tokens", "access-tokens-copy")
          .map(name -> new SingleRecordFile<>(name, 1, Codec.of(AccessList.class)))
          .toList();

  private AccessListFile() {}

  /** With both damaged the list is empty, and admits no token until gossip has refilled it. */
  public static AccessList read(Disk disk) {
    return FILES.stream()
        .flatMap(file -> file.readIfIntact(disk).stream())
        .findFirst()
        .orElse(AccessList.EMPTY);
  }

  public static void replace(Disk disk, AccessList list) {
    FILES.forEach(file -> file.replace(disk, list));
  }
}
