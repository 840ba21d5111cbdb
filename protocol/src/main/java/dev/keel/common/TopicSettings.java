package dev.keel.common;

/**
 * What an operator may choose about a topic.
 *
 * @param minRanges how many ranges it starts with, and never merges below
 * @param retentionMillis how long a record is kept at least, or {@link #UNLIMITED}
 * @param retentionBytes how much history is kept at least, once there is that much, or {@link
 *     #UNLIMITED}
 * @param segmentBytes the size at which a segment is rolled
 * @param segmentMillis the age at which a segment that is still being written is rolled, or {@link
 *     #UNLIMITED}
 */
public record TopicSettings(
    int minRanges,
    long retentionMillis,
    long retentionBytes,
    long segmentBytes,
    long segmentMillis) {
  public static final long UNLIMITED = 0;
  public static final int MAX_RANGES = 1024;

  /**
   * Nothing is deleted unless someone asks for that, and a segment is rolled for its age only as
   * often as the retention needs.
   *
   * <p>Retention bounds a topic's disk space, and the 29 bytes of heap that each sealed segment
   * takes. It is off because it deletes records, whether or not a group has read them. Set it for
   * any topic that would outgrow the disks (journal/clocks-and-the-floor.md).
   *
   * <p>A segment's age lets retention delete in finer steps, a gain that was not measured. It is
   * off because hourly rolls of 20,000 quiet topics made 175 million segments a year. Set it where
   * records must go soon after their time (journal/sealed-segment-pages.md).
   */
  public static final TopicSettings DEFAULT =
      new TopicSettings(1, UNLIMITED, UNLIMITED, 128 << 20, UNLIMITED);

  public TopicSettings {
    require(minRanges >= 1 && minRanges <= MAX_RANGES, "minRanges must be from 1 to " + MAX_RANGES);
    require(
        retentionMillis == UNLIMITED || retentionMillis >= 1000,
        "Retention by age must be at least a second, or 0 for no limit");
    require(
        retentionBytes == UNLIMITED || retentionBytes >= 4096,
        "Retention by size must be at least 4096 bytes, or 0 for no limit");
    require(
        segmentBytes >= 1024 && segmentBytes <= 1L << 30,
        "A segment's size must be from 1 KiB to 1 GiB");
    require(
        segmentMillis == UNLIMITED || segmentMillis >= 1000,
        "A segment's age must be at least a second, or 0 for no limit");
  }

  public TopicSettings withMinRanges(int count) {
    return new TopicSettings(count, retentionMillis, retentionBytes, segmentBytes, segmentMillis);
  }

  public TopicSettings withRetention(long millis, long bytes) {
    return new TopicSettings(minRanges, millis, bytes, segmentBytes, segmentMillis);
  }

  public TopicSettings withSegments(long bytes, long millis) {
    return new TopicSettings(minRanges, retentionMillis, retentionBytes, bytes, millis);
  }

  /** The size at which to roll. Only sealed segments are deleted, so retention may lower it. */
  public long rollAtBytes() {
    return retentionBytes == UNLIMITED ? segmentBytes : Math.min(segmentBytes, retentionBytes / 4);
  }

  /** The age at which to roll, which retention may lower likewise. */
  public long rollAtMillis() {
    long asked = segmentMillis == UNLIMITED ? Long.MAX_VALUE : segmentMillis;
    return retentionMillis == UNLIMITED ? asked : Math.min(asked, retentionMillis / 2);
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, rule + ".");
    }
  }
}
