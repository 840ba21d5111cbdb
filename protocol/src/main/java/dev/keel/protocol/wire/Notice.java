package dev.keel.protocol.wire;

import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordRun;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A one-way message, which has no reply. A stream of records is named by a number that its client
 * chooses.
 */
public sealed interface Notice extends Frame {
  /** From one Raft replica to another, with the number of the {@code Era} of the sender's map. */
  @Tag(21)
  record Raft(VnodeId group, Bytes message, long era) implements Notice, BetweenBrokers {}

  /**
   * Asks one of a broker's watchers for its {@link PeerStatus}: now, and at each change while this
   * connection lasts.
   */
  @Tag(40)
  record Watch(DiskId broker) implements Notice {}

  /** From a watcher to a subscriber: whether a broker answers the watcher's pings in time. */
  @Tag(41)
  record PeerStatus(DiskId broker, boolean responsive) implements Notice {}

  /** From a follower to a writer that may not have heard of the fence. */
  @Tag(24)
  record Fenced(SegmentId segment) implements Notice, BetweenBrokers {}

  /**
   * From a coordinator to a member whose assignment has changed.
   *
   * @param successor who is likely to coordinate next, if the sender has stepped down
   */
  @Tag(25)
  record AssignmentChanged(MemberRef memberRef, @Nullable LeaderHint successor) implements Notice {}

  /**
   * Opens a stream of one segment's records.
   *
   * @param from the keys wanted, and the first position wanted for each
   * @param until the segment's committed end, or {@link
   *     dev.keel.protocol.topic.SegmentLocation#OPEN} to follow its writer
   * @param memberToken set if the reader is a member of a group
   * @param windowBytes how much may be sent before the next {@link Grant}
   * @param signature that of the segment's location, which vouches for its topic and for {@code
   *     until}
   */
  @Tag(26)
  record Subscribe(
      long stream,
      SegmentId segment,
      StepFunction from,
      long until,
      @Nullable MemberToken memberToken,
      int windowBytes,
      @Nullable SegmentSignature signature)
      implements Notice {
    /** For a cluster with no access tokens. */
    public Subscribe(
        long stream,
        SegmentId segment,
        StepFunction from,
        long until,
        @Nullable MemberToken memberToken,
        int windowBytes) {
      this(stream, segment, from, until, memberToken, windowBytes, null);
    }

    public record MemberToken(MemberRef memberRef, FencingToken token) {}
  }

  @Tag(27)
  record Grant(long stream, int bytes) implements Notice {}

  @Tag(28)
  record Cancel(long stream) implements Notice {}

  /**
   * All the wanted records before position {@code next} that were not sent yet, which may be none.
   *
   * @param caughtUp whether that reaches the last acknowledged record of an active segment
   * @param signedEnd from an active segment's writer, for a member of a group
   */
  @Tag(29)
  record Deliver(
      long stream, List<RecordRun> runs, long next, boolean caughtUp, @Nullable SignedEnd signedEnd)
      implements Notice {

    private static final int OVERHEAD_BYTES = 64;

    public Deliver(long stream, List<RecordRun> runs, long next, boolean caughtUp) {
      this(stream, runs, next, caughtUp, null);
    }

    /** How much of the window this uses up. */
    public int weight() {
      int weight = OVERHEAD_BYTES;
      for (RecordRun run : runs) {
        weight += OVERHEAD_BYTES + run.packedBytes();
      }
      return weight;
    }
  }

  /** The stream is over: without a failure, because the segment has no more to give. */
  @Tag(30)
  record End(long stream, @Nullable Failure failure) implements Notice {}

  /** Sent once a second, while the connection's deliveries wait for its token's quota. */
  @Tag(31)
  record OverQuota() implements Notice {}
}
