package dev.keel.cli.admin;

import dev.keel.cli.terminal.ByteSize;
import dev.keel.common.TopicSettings;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The settings of a topic that a command line names. Those it leaves out stay as they are. {@link
 * TopicSettings#DEFAULT} says why retention and a segment's age are off.
 */
final class SettingsFlags {
  @Option(
      names = "--min-ranges",
      paramLabel = "N",
      description = "The fewest ranges it may have. It splits into more by itself.")
  @Nullable Integer minRanges;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "How long records are kept, such as 7d; 0 for ever.")
  @Nullable Duration retention;

  @Option(
      names = "--retention-size",
      paramLabel = "SIZE",
      description = "How much history is kept, such as 10GiB; 0 for all.")
  @Nullable ByteSize retentionSize;

  @Option(
      names = "--segment-size",
      paramLabel = "SIZE",
      description = "The size at which a segment is rolled.")
  @Nullable ByteSize segmentSize;

  @Option(
      names = "--segment-age",
      paramLabel = "DURATION",
      description = "The age at which a segment is rolled; 0 for half the retention, if any.")
  @Nullable Duration segmentAge;

  boolean isEmpty() {
    return Stream.of(minRanges, retention, retentionSize, segmentSize, segmentAge)
        .allMatch(Objects::isNull);
  }

  TopicSettings applyTo(TopicSettings old) {
    return new TopicSettings(
        minRanges == null ? old.minRanges() : minRanges,
        retention == null ? old.retentionMillis() : retention.toMillis(),
        retentionSize == null ? old.retentionBytes() : retentionSize.bytes(),
        segmentSize == null ? old.segmentBytes() : segmentSize.bytes(),
        segmentAge == null ? old.segmentMillis() : segmentAge.toMillis());
  }
}
