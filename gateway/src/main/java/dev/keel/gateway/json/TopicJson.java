package dev.keel.gateway.json;

import dev.keel.common.TopicSettings;
import dev.keel.common.TopicSize;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A topic: its settings, in which a retention of 0 is no limit, and its active ranges. */
public record TopicJson(
    String name,
    String id,
    int minRanges,
    long retentionMs,
    long retentionBytes,
    long segmentBytes,
    long segmentMs,
    List<Range> ranges,
    List<OfflineJson> offline,
    int sealedSegments,
    long sealedBytes,
    long bytes,
    boolean bytesEstimated,
    boolean retentionPaused) {

  /**
   * A range and its active segment.
   *
   * @param keys its first and last key hash, in hexadecimal
   * @param writer a broker's id, as are the {@code followers}; a disk that is not on the roster is
   *     left out
   */
  public record Range(
      String keys, long segment, long start, @Nullable String writer, List<String> followers) {
    static Range of(Segment segment, ClusterView view) {
      Placement placement = segment.placement();
      return new Range(
          segment.keys().toString(),
          segment.id().number(),
          segment.start(),
          view.nameOf(placement.writer()).map(BrokerId::value).orElse(null),
          ClusterJson.namesOf(placement.followers(), view));
    }
  }

  /** A range that has lost a majority of its replicas, and the brokers that still have a copy. */
  public record OfflineJson(String keys, List<String> survivors) {}

  public static TopicJson of(TopicDescription topic, TopicSize size, ClusterView view) {
    TopicSettings settings = topic.settings();
    return new TopicJson(
        topic.name().value(),
        topic.id().toString(),
        settings.minRanges(),
        settings.retentionMillis(),
        settings.retentionBytes(),
        settings.segmentBytes(),
        settings.segmentMillis(),
        topic.ranges().stream().map(segment -> Range.of(segment, view)).toList(),
        topic.offline().stream()
            .map(
                range ->
                    new OfflineJson(
                        range.keys().toString(), ClusterJson.namesOf(range.survivors(), view)))
            .toList(),
        topic.sealedSegments(),
        topic.sealedBytes(),
        size.bytes(),
        size.estimated(),
        topic.retentionPaused());
  }
}
