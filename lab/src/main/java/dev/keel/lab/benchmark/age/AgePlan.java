package dev.keel.lab.benchmark.age;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.sorted.SortedFileSettings;
import java.nio.ByteBuffer;

/**
 * What one of Tidewater's 400 brokers stores in some days: 250 GB a day, in 240 segments at a time,
 * each of which lasts an hour. A sorted file stands for one of about 2 GB that compaction has
 * finished with, and has one record of each of those segments.
 */
record AgePlan(int days) {
  static final int TOPICS = 20_000;
  static final int OPEN_SEGMENTS = 240;

  /**
   * These two are never rolled. One has a record each day, and the other only a first and a last.
   */
  static final SegmentId DAILY = new SegmentId(new TopicId(-1), 0);

  static final SegmentId SILENT = new SegmentId(new TopicId(-2), 0);

  private static final int FILES_A_DAY = 125;
  private static final int HOURS_A_DAY = 24;
  private static final long START_MILLIS = 1_800_000_000_000L;

  /**
   * Too small for two of these files to be merged, as 2 GiB is for real ones. Half of it, the
   * shortest gap that a copy remembers, is just over one file's records.
   */
  private static final long LARGEST_FILE_BYTES = 28_000;

  /** The young files are smaller, and so are additional. */
  int files() {
    return days * FILES_A_DAY + StorageSettings.DEFAULT.sorted().youngFiles();
  }

  int hours() {
    return days * HOURS_A_DAY;
  }

  int hourOf(int file) {
    return (int) ((long) file * hours() / files());
  }

  boolean beginsDay(int file) {
    return file == 0 || hourOf(file) / HOURS_A_DAY != hourOf(file - 1) / HOURS_A_DAY;
  }

  /** Segments are placed afresh, so over time a broker has some of every topic. */
  static SegmentId segment(int hour, int slot) {
    long number = firstNumberOf(hour) + slot;
    return new SegmentId(new TopicId(number * 7_919 % TOPICS), number);
  }

  static long firstNumberOf(int hour) {
    return (long) hour * OPEN_SEGMENTS;
  }

  /** The record names its place, so that a read can be checked. */
  static Batch batch(SegmentId segment, long position) {
    byte[] record =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(segment.number()).putLong(position).array();
    return batch(position, Bytes.wrap(record));
  }

  static Batch batch(long position, Bytes record) {
    return new Batch(position, 1, START_MILLIS + position, new ProducerId(7), position, record);
  }

  /** The usual settings, but that each round of the open segments' records is sorted. */
  static StorageSettings whileFilling(long roundBytes) {
    StorageSettings usual = StorageSettings.DEFAULT;
    return new StorageSettings(
        usual.journal(),
        sorted(),
        roundBytes,
        usual.sortPeriod(),
        usual.cacheBytes(),
        usual.overloadBytes(),
        usual.headroomBytes(),
        usual.scrubBytesPerSecond(),
        usual.readers());
  }

  static StorageSettings whileMeasuring() {
    StorageSettings usual = StorageSettings.DEFAULT;
    return usual.withSorted(sorted());
  }

  private static SortedFileSettings sorted() {
    SortedFileSettings usual = StorageSettings.DEFAULT.sorted();
    return usual.withAging(usual.youngFiles(), LARGEST_FILE_BYTES, usual.catalogRows());
  }
}
