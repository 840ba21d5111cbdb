package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.state.Topic;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.SegmentLocation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a lag that no replica can measure: records that have expired, or may be lost. */
final class MissingRecords {
  private MissingRecords() {}

  /**
   * Adds nothing, unless a member of the group would be refused at the cursor, or at one of the
   * positions {@code reached} from it without passing a record.
   */
  static Lag addTo(
      Lag readable,
      Topic topic,
      StepFunction cursor,
      StepFunction reached,
      @Nullable GroupName group) {
    if (!isRefused(topic, cursor, group) && !isRefused(topic, reached, group)) {
      return readable;
    }
    TopicSettings settings = topic.settings();
    long expired =
        KeyRange.cut(settings.minRanges()).stream()
            .mapToLong(keys -> expiredIn(KeySet.of(keys), topic.floor(), cursor))
            .sum();
    boolean byAge =
        settings.retentionBytes() == TopicSettings.UNLIMITED
            || topic.sealedSegments().bytes() < settings.retentionBytes();
    long millis = expired > 0 && byAge ? settings.retentionMillis() : 0;
    return readable.stoppedAt(expired, millis);
  }

  private static boolean isRefused(Topic topic, StepFunction from, @Nullable GroupName group) {
    return !from.isEmpty()
        && topic.skipMissing(from).exceeds(from)
        && topic.locations(from, group) instanceof Result.Failed<List<SegmentLocation>>(var refusal)
        && refusal.code().isSkippable();
  }

  /**
   * Only positions are left of deleted segments. They count the records of a range that was never
   * split, and otherwise those of its busiest part. A failover's jump tells nothing.
   */
  private static long expiredIn(KeySet keys, StepFunction floor, StepFunction cursor) {
    long positions = keys.select(floor).highest() - keys.select(cursor).highest();
    return positions < Segment.MAX_RECORDS / 2 ? Math.max(0, positions) : 0;
  }
}
