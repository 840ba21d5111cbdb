package dev.keel.broker.limits;

import dev.keel.protocol.segment.Segment;

/**
 * How a broker packs its vnodes' state, and how often it takes snapshots. No command's result
 * depends on these, so replicas may differ in them.
 *
 * @param segmentsPerBlock how many sealed segments are unpacked together
 * @param segmentsPerPage how many make up one chunk of a snapshot
 * @param minBytesBetweenSnapshots how large a Raft log grows before its size alone causes a
 *     snapshot
 * @param heapBytes the most that the broker's heap may grow to
 * @param maxSegmentRecords where its writers stop: {@link Segment#MAX_RECORDS}, or less in a test
 */
public record MetadataSettings(
    int segmentsPerBlock,
    int segmentsPerPage,
    long minBytesBetweenSnapshots,
    long heapBytes,
    long maxSegmentRecords) {
  public static final MetadataSettings DEFAULT =
      new MetadataSettings(64, 4_096, 1 << 20, 4L << 30, Segment.MAX_RECORDS);

  /** For tests: a few seals fill a page, and a few dozen commands cause a snapshot. */
  public static final MetadataSettings TINY =
      new MetadataSettings(2, 6, 2 << 10, 4L << 30, Segment.MAX_RECORDS);

  public MetadataSettings withHeapBytes(long bytes) {
    return new MetadataSettings(
        segmentsPerBlock, segmentsPerPage, minBytesBetweenSnapshots, bytes, maxSegmentRecords);
  }

  public MetadataSettings withMaxSegmentRecords(long records) {
    return new MetadataSettings(
        segmentsPerBlock, segmentsPerPage, minBytesBetweenSnapshots, heapBytes, records);
  }
}
