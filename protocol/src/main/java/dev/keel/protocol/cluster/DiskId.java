package dev.keel.protocol.cluster;

import java.util.HexFormat;

/**
 * The identity of one data directory, drawn at random when it is first used. Votes and copies
 * belong to a disk, so a broker that comes back empty is a new member, with no votes and no copies.
 */
public record DiskId(long value) implements Comparable<DiskId> {
  /** Stands for a tool that makes brokers' requests, and has no data directory. */
  public static final DiskId NONE = new DiskId(0);

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }

  @Override
  public int compareTo(DiskId other) {
    return Long.compare(value, other.value);
  }
}
