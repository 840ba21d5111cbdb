package dev.keel.protocol.segment;

/** Names a segment. A topic numbers its segments in the order of their making. */
public record SegmentId(TopicId topic, long number) {
  @Override
  public String toString() {
    return topic + "/" + number;
  }
}
