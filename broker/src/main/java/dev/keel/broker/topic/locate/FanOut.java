package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.wire.TopicRequest;

/** How much work a request causes for each range of its topic. */
public final class FanOut {
  /** A read of records from a replica counts as so many ranges. */
  private static final int RANGES_PER_READ = 512;

  private FanOut() {}

  /**
   * About how many ranges the request looks at. A step of a cursor, or a suspect, counts as one.
   */
  public static int rangesOf(TopicRequest<?> request, Topic topic) {
    int all = topic.ranges().size();
    return switch (request) {
      case TopicRequest.Locate locate ->
          Math.max(shareOf(all, locate.from()), locate.suspects().size());
      case TopicRequest.CheckAcknowledged check -> shareOf(all, check.positions());
      case TopicRequest.MeasureLag measure -> Math.max(all, measure.from().size());
      case TopicRequest.MarkStored mark when mark.evidence() != null ->
          Math.max(1, mark.evidence().since().size());
      case TopicRequest.DescribeTopic describe -> all;
      case TopicRequest.FindResent find -> Math.max(RANGES_PER_READ, find.from().size());
      case TopicRequest.ReadOrphans read -> RANGES_PER_READ;
      default -> callsWriters(request) ? all : 1;
    };
  }

  /** Whether it makes a call of its own for each of those ranges. */
  static boolean callsWriters(TopicRequest<?> request) {
    return switch (request) {
      case TopicRequest.MeasureActivity measure -> true;
      case TopicRequest.MeasureLag measure -> true;
      case TopicRequest.MeasureSize measure -> true;
      case TopicRequest.CheckAcknowledged check -> true;
      case TopicRequest.FindResent find -> true;
      case TopicRequest.ReadOrphans read -> true;
      case TopicRequest.Resolve resolve ->
          resolve.start() instanceof StartPosition.Latest
              || resolve.start() instanceof StartPosition.At;
      default -> false;
    };
  }

  private static int shareOf(int ranges, StepFunction positions) {
    return positions.size() >= ranges
        ? positions.size()
        : Math.max(positions.size(), (int) Math.ceil(ranges * new KeySet(positions).share()));
  }
}
