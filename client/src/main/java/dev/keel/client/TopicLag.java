package dev.keel.client;

/**
 * A consumer group's lag in one topic.
 *
 * @param members how many of the group's members read the topic now
 * @param records how many lie ahead of the committed cursor, with any that have expired unread
 * @param millis the age of the oldest of them
 * @param estimated the group is stopped; or a range is offline; or the group has read far into a
 *     segment for only some of its keys, and the rest was counted by samples
 * @param stopped members fail with {@code CURSOR_EXPIRED} or {@code POSSIBLE_GAP} until they skip,
 *     or an operator does. Then {@code records} is at least 1
 */
public record TopicLag(
    String topic, int members, long records, long millis, boolean estimated, boolean stopped) {}
