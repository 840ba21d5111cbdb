package dev.keel.broker.limits;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.runtime.Network;

/**
 * The sizes at which a broker stops adding to a message. The last item may overshoot such a size,
 * so the size plus the largest item must fit in a frame.
 */
public final class MessageSizes {
  /** The largest command that may be proposed to a Raft group. */
  public static final int MAX_COMMAND_BYTES = 4 << 20;

  public static final int FULL_RAFT_ENTRY_BYTES = 256 << 10;

  /** The follower's reply fetches the entries that did not fit. */
  public static final int FULL_RAFT_MESSAGE_BYTES = 1 << 20;

  /** From a writer to a follower. */
  public static final int FULL_REPLICATE_BYTES = 512 << 10;

  public static final int REPAIR_READ_BYTES = 1 << 20;

  /** A read takes several turns of a busy loop. Reads of 2 MiB raised the p99 of delivery. */
  public static final int DELIVERY_READ_BYTES = 1000 << 10;

  static {
    checkFitsInFrame(FULL_RAFT_MESSAGE_BYTES, FULL_RAFT_ENTRY_BYTES + MAX_COMMAND_BYTES);
    checkFitsInFrame(FULL_REPLICATE_BYTES, ClusterMap.HIGHEST_MAX_RECORD_BYTES);
    checkFitsInFrame(REPAIR_READ_BYTES, ClusterMap.HIGHEST_MAX_RECORD_BYTES);
    checkFitsInFrame(DELIVERY_READ_BYTES, ClusterMap.HIGHEST_MAX_RECORD_BYTES);
  }

  private MessageSizes() {}

  private static void checkFitsInFrame(int fullBytes, int lastItemBytes) {
    check(
        fullBytes + lastItemBytes < Network.MAX_FRAME_BYTES,
        fullBytes + " bytes and a last item of " + lastItemBytes + " fit in a frame");
  }
}
