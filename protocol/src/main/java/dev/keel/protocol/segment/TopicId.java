package dev.keel.protocol.segment;

import java.util.HexFormat;

/** A topic's identity. A topic that is deleted and made again under the same name has a new one. */
public record TopicId(long value) implements Comparable<TopicId> {
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }

  @Override
  public int compareTo(TopicId other) {
    return Long.compare(value, other.value);
  }
}
