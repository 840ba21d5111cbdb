package dev.keel.protocol.cluster;

/** Names one Raft group: a vnode of the ring, or the root. */
public record VnodeId(int value) {
  public static final VnodeId ROOT = new VnodeId(0);

  @Override
  public String toString() {
    return equals(ROOT) ? "root" : "vnode " + value;
  }
}
