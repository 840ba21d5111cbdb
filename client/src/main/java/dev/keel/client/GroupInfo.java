package dev.keel.client;

import dev.keel.common.Cursor;

/**
 * A consumer group's size, progress and lag.
 *
 * @param committed the committed cursor, from which a reader or another group may start
 * @param lagRecords how many records lie ahead of the committed cursor
 * @param lagMillis the age of the oldest of those records
 * @param lagEstimated a range is offline, and may have records that were not counted; or a long
 *     history is still being searched; or the count is a share of a segment whose keys have been
 *     read unevenly
 */
public record GroupInfo(
    String name,
    int members,
    Cursor committed,
    long lagRecords,
    long lagMillis,
    boolean lagEstimated) {}
