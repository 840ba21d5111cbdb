package dev.keel.protocol.cluster;

/** The versions that a build can speak, from {@code lowest} to {@code highest} inclusive. */
public record VersionRange(int lowest, int highest) {
  /**
   * Of the messages on a connection. Adding a request, a field or an error code needs no new
   * version.
   */
  public static final VersionRange PROTOCOL = new VersionRange(2, 2);

  /** Of what brokers may write for each other to read: see {@link ClusterMap#featureLevel}. */
  public static final VersionRange FEATURE_LEVELS = new VersionRange(1, 1);

  public boolean contains(int version) {
    return lowest <= version && version <= highest;
  }

  public boolean overlaps(VersionRange other) {
    return lowest <= other.highest && other.lowest <= highest;
  }

  @Override
  public String toString() {
    return lowest == highest ? "" + lowest : lowest + " to " + highest;
  }
}
