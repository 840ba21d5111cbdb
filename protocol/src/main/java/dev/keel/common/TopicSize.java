package dev.keel.common;

/**
 * The size of all the records that a topic has now.
 *
 * @param bytes of one copy, as it is stored, and as a retention by size counts them
 * @param estimated the writer of some range did not answer, so its newest records may be left out
 */
public record TopicSize(long bytes, boolean estimated) {
  public TopicSize plus(TopicSize other) {
    return new TopicSize(bytes + other.bytes, estimated || other.estimated);
  }
}
