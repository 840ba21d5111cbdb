package dev.keel.protocol.segment;

import java.util.HexFormat;

/** A topic's identity. A topic that is deleted and made again under the same name has a new one. */
public record TopicId(long value) {
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
