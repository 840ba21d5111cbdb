package dev.keel.protocol.topic;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.TopicId;
import java.util.List;

/**
 * A topic's current key ranges, which a coordinator assigns to members.
 *
 * @param version rises with each change, and when the topic is made again under the same name
 */
public record TopicLayout(TopicName topic, TopicId id, long version, List<KeyRange> ranges) {}
