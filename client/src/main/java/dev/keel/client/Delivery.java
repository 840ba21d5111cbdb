package dev.keel.client;

import dev.keel.common.Cursor;
import java.util.List;

/**
 * The result of a group consumer's poll.
 *
 * @param cursor covers these records and all that the member was given before them
 * @param revoking another member is waiting for some of this one's keys: commit soon
 * @param restarted the member's session expired and it has rejoined, so the records of earlier
 *     deliveries that it has not committed can no longer be, and will be delivered again
 */
public record Delivery(
    List<ReadRecord> records, Cursor cursor, boolean revoking, boolean restarted) {}
