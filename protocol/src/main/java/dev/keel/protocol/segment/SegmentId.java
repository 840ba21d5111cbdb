package dev.keel.protocol.segment;

/** Names a segment. A topic numbers its segments in the order of their making, with gaps. */
public record SegmentId(TopicId topic, long number) implements Comparable<SegmentId> {
  @Override
  public String toString() {
    return topic + "/" + number;
  }

  @Override
  public int compareTo(SegmentId other) {
    int byTopic = topic.compareTo(other.topic);
    return byTopic != 0 ? byTopic : Long.compare(number, other.number);
  }
}
