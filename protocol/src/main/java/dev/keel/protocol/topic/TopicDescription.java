package dev.keel.protocol.topic;

import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import java.util.List;

/**
 * A topic as operators see it.
 *
 * @param settingsVersion rises with each change of the settings
 * @param layoutVersion rises with each split and merge
 * @param ranges the active segment of each range, in the order of their keys
 * @param splits how many there have been in the topic's life
 * @param retentionPaused whether it deletes nothing until an operator confirms what a recovery
 *     found
 */
public record TopicDescription(
    TopicName name,
    TopicId id,
    TopicSettings settings,
    long settingsVersion,
    long layoutVersion,
    List<Segment> ranges,
    int sealedSegments,
    long sealedBytes,
    long splits,
    List<OfflineRange> offline,
    boolean retentionPaused) {
  public KeyRange rangeOf(Bytes key) {
    long hash = KeyRange.hash(key);
    return ranges.stream()
        .map(Segment::keys)
        .filter(keys -> keys.contains(hash))
        .findFirst()
        .orElseThrow();
  }
}
