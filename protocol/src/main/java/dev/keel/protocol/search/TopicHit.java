package dev.keel.protocol.search;

import dev.keel.protocol.topic.TopicName;

/**
 * A topic in a search's answer.
 *
 * @param recordsPerSecond leaves out the quiet ranges, whose writers report nothing
 */
public record TopicHit(
    TopicName name,
    int ranges,
    long recordsPerSecond,
    long sealedBytes,
    long retentionMillis,
    long retentionBytes,
    boolean offline)
    implements SearchHit {
  @Override
  public SortKey sortKey() {
    return new SortKey(recordsPerSecond, name.value());
  }
}
