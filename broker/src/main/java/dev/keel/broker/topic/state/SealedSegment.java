package dev.keel.broker.topic.state;

import dev.keel.broker.clock.ClockPoll;
import dev.keel.broker.clock.TimestampClock;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import java.util.List;
import java.util.stream.Stream;

/**
 * A segment whose end is agreed, and which holds at least one record.
 *
 * @param lastTimestampMillis that of its last record, but once it is dated no further ahead of the
 *     date than a right clock could be
 * @param sealedByMillis its date: a time by which a majority of the vnode's clocks agree that it
 *     was sealed, or {@link #UNDATED}. Retention counts from there, and not from a writer's
 *     timestamps
 * @param replicas those that it was written to, and any that were added since. A lost disk stays
 *     among them, as it may yet come back with the last copy.
 * @param sealedByUptimeMillis its date by the {@link VnodeClock}
 */
public record SealedSegment(
    Segment segment,
    long end,
    long bytes,
    long lastTimestampMillis,
    long sealedByMillis,
    List<DiskId> replicas,
    long sealedByUptimeMillis)
    implements ReplicatedSegment {
  static final long UNDATED = Long.MAX_VALUE;

  public static SealedSegment undated(
      Segment segment, long end, long bytes, long lastTimestampMillis, List<DiskId> replicas) {
    return new SealedSegment(
        segment.placedOn(segment.placement().withoutTenures()),
        end,
        bytes,
        lastTimestampMillis,
        UNDATED,
        replicas,
        UNDATED);
  }

  @Override
  public SegmentId id() {
    return segment.id();
  }

  /** The replica task that completes a copy of this segment. */
  public CompleteCopy completeCopy() {
    return new CompleteCopy(id(), segment.start(), end, replicas);
  }

  boolean isDated() {
    return sealedByMillis != UNDATED;
  }

  /** Whether it has a date that is later than this by more than right clocks differ. */
  public boolean isDatedWellAfter(long millis) {
    return isDated() && sealedByMillis > millis + ClockPoll.CLOSE_MILLIS;
  }

  /** Its date by the uptime stays, so clocks that are behind together delete nothing early. */
  SealedSegment datedNoLaterThan(long millis) {
    return isDatedWellAfter(millis)
        ? new SealedSegment(
            segment, end, bytes, lastTimestampMillis, millis, replicas, sealedByUptimeMillis)
        : this;
  }

  SealedSegment datedAt(long millis, long uptimeMillis) {
    long credible = Math.min(lastTimestampMillis, millis + TimestampClock.MAX_LEAD_MILLIS);
    return new SealedSegment(segment, end, bytes, credible, millis, replicas, uptimeMillis);
  }

  /** Its size is estimated, and its last timestamp becomes an upper bound. */
  public SealedSegment cutAt(long newEnd) {
    double share = (double) (newEnd - segment.start()) / (end - segment.start());
    return new SealedSegment(
        segment,
        newEnd,
        (long) (bytes * share),
        lastTimestampMillis,
        sealedByMillis,
        replicas,
        sealedByUptimeMillis);
  }

  /** Without its records before {@code start}. Its size is estimated. */
  SealedSegment trimmedTo(long start) {
    return new SealedSegment(
        segment.startingAt(start),
        end,
        bytes - cutAt(start).bytes,
        lastTimestampMillis,
        sealedByMillis,
        replicas,
        sealedByUptimeMillis);
  }

  public SealedSegment withBytes(long size) {
    return new SealedSegment(
        segment, end, size, lastTimestampMillis, sealedByMillis, replicas, sealedByUptimeMillis);
  }

  SealedSegment with(DiskId added) {
    return on(Stream.concat(replicas.stream(), Stream.of(added)).distinct());
  }

  SealedSegment without(DiskId forgotten) {
    return on(replicas.stream().filter(disk -> !disk.equals(forgotten)));
  }

  private SealedSegment on(Stream<DiskId> disks) {
    return new SealedSegment(
        segment,
        end,
        bytes,
        lastTimestampMillis,
        sealedByMillis,
        disks.toList(),
        sealedByUptimeMillis);
  }
}
