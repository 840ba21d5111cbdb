package dev.keel.client;

import dev.keel.common.Cursor;
import java.util.List;

/**
 * A consumer group's size, progress and lag.
 *
 * @param committed the committed cursor, from which a reader or another group may start
 * @param lagRecords how many records lie ahead of the committed cursor, in all its topics
 * @param lagMillis the age of the oldest of those records
 * @param lagEstimated whether the lag in any topic is {@linkplain TopicLag#estimated estimated}
 * @param topicLags the lag in each topic that any of its members has ever read
 */
public record GroupInfo(
    String name,
    int members,
    Cursor committed,
    long lagRecords,
    long lagMillis,
    boolean lagEstimated,
    List<TopicLag> topicLags) {}
