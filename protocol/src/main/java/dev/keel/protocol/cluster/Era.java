package dev.keel.protocol.cluster;

/**
 * The maps from one recovery of the root to the next. It is the high half of their epochs, so a
 * recovery repeats no epoch of the root that it replaces, however far that went unseen.
 */
public record Era(long value) {
  public static final Era FIRST = new Era(0);

  /** More than {@link Ring#MAX_VNODES}, and round, since people read these ids. */
  private static final int VNODE_IDS = 10_000;

  public static Era of(long epoch) {
    return new Era(epoch >>> Integer.SIZE);
  }

  public long firstEpoch() {
    return value << Integer.SIZE;
  }

  /** No earlier era has given a vnode this id, or a higher one. */
  public VnodeId firstVnode() {
    return new VnodeId(Math.toIntExact(value * VNODE_IDS + 1));
  }

  public Era next() {
    return new Era(value + 1);
  }

  public boolean isAfter(Era other) {
    return value > other.value;
  }
}
