package dev.keel.gateway.json;

import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicActivity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link TopicActivity}, as JSON. */
public record ActivityJson(long fromMs, long toMs, long stepMs, List<SegmentJson> segments) {
  /**
   * A segment.
   *
   * @param keys its first and last key hash, in hexadecimal
   * @param writer a broker's id; left out if its disk is not on the roster
   */
  public record SegmentJson(
      long segment,
      String keys,
      @Nullable String writer,
      boolean active,
      long fromMs,
      long toMs,
      List<Long> records) {
    static SegmentJson of(TopicActivity.SegmentActivity span, ClusterView view) {
      Segment segment = span.segment();
      return new SegmentJson(
          segment.id().number(),
          segment.keys().toString(),
          view.nameOf(segment.placement().writer()).map(BrokerId::value).orElse(null),
          span.active(),
          span.fromMillis(),
          span.toMillis(),
          span.records());
    }
  }

  public static ActivityJson of(TopicActivity activity, ClusterView view) {
    return new ActivityJson(
        activity.fromMillis(),
        activity.toMillis(),
        activity.stepMillis(),
        activity.segments().stream().map(span -> SegmentJson.of(span, view)).toList());
  }
}
