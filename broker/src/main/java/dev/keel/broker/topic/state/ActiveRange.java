package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range of keys, and its active segment.
 *
 * @param layoutVersion the version of the first layout with this range; a roll keeps it
 * @param notBeforeMillis the last timestamp before the segment, so that a key's timestamps do not
 *     fall. A writer ignores one that is far in the future
 * @param formerFollowers dropped followers, which may hold part of the segment and never follow it
 *     again
 * @param sealing set once a leader has begun the seal; every later leader must finish it
 * @param reviving set once an operator has allowed the seal to end without a majority
 * @param predecessors for the {@link SegmentDescriptor}
 * @param openedIn likewise
 */
public record ActiveRange(
    Segment segment,
    long layoutVersion,
    long notBeforeMillis,
    List<DiskId> formerFollowers,
    @Nullable SealPlan sealing,
    boolean reviving,
    List<Predecessor> predecessors,
    Term openedIn)
    implements ReplicatedSegment {
  /** A broker that is down gets no new segment, so a key has about one for each such broker. */
  private static final int MAX_INCOMPLETE = 64;

  public KeyRange keys() {
    return segment.keys();
  }

  public DiskId writer() {
    return segment.placement().writer();
  }

  @Override
  public SegmentId id() {
    return segment.id();
  }

  @Override
  public List<DiskId> replicas() {
    return Stream.concat(placement().replicas().stream(), formerFollowers.stream()).toList();
  }

  public Placement placement() {
    return segment.placement();
  }

  /** The replicas of its placement that are not lost. */
  public List<DiskId> survivors(ClusterMap map) {
    return placement().replicas().stream().filter(map::isServing).toList();
  }

  /** Whether too few of its replicas are left to commit a record or to seal the segment. */
  public boolean isOffline(ClusterMap map) {
    return survivors(map).size() < placement().majority();
  }

  /**
   * What its successors follow, if it ends there. They name an earlier segment too while a replica
   * has not learnt where that ended, or a recovery could not tell its copy from a tail.
   */
  List<Predecessor> predecessorsAfter(CopySummary last, Predicate<Predecessor> incomplete) {
    if (last.end() <= segment.start()) {
      return predecessors;
    }
    var own =
        new Predecessor(
            id().number(), keys(), segment.start(), last.end(), last.lastTimestampMillis());
    return Stream.concat(
            predecessors.stream().filter(incomplete).limit(MAX_INCOMPLETE), Stream.of(own))
        .toList();
  }

  ActiveRange sealedBy(SealPlan plan) {
    return new ActiveRange(
        segment,
        layoutVersion,
        notBeforeMillis,
        formerFollowers,
        plan,
        reviving,
        predecessors,
        openedIn);
  }

  ActiveRange revived() {
    return new ActiveRange(
        segment,
        layoutVersion,
        notBeforeMillis,
        formerFollowers,
        sealing,
        true,
        predecessors,
        openedIn);
  }

  ActiveRange replacing(DiskId out, DiskId in, Tenure tenure) {
    return new ActiveRange(
        segment.placedOn(placement().replacing(out, in, tenure)),
        layoutVersion,
        notBeforeMillis,
        out.equals(in)
            ? formerFollowers
            : Stream.concat(formerFollowers.stream(), Stream.of(out)).toList(),
        null,
        false,
        predecessors,
        openedIn);
  }
}
