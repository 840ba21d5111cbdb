package dev.keel.protocol.topic;

import dev.keel.common.Bytes;

/**
 * A vnode's statement that a segment belongs to a topic, and where it ends, as in HDFS's block
 * access tokens. A replica knows neither, and cannot take a reader's word. It grants no right.
 *
 * @param hmac over the topic's name, the segment's id and its end
 */
public record SegmentSignature(TopicName topic, Bytes hmac) {
  private static final int MAX_HMAC_BYTES = 64;

  /** A stream keeps its signature, and nobody checks one where there are no access tokens. */
  public SegmentSignature {
    if (hmac.length() > MAX_HMAC_BYTES) {
      throw new IllegalArgumentException("Not a signature: " + hmac + ".");
    }
  }
}
