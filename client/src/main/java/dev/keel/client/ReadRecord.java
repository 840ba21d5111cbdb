package dev.keel.client;

import dev.keel.common.Bytes;
import java.util.Map;

/**
 * A record that a reader or a group consumer has received.
 *
 * @param timestampMillis when the writer appended the record
 */
public record ReadRecord(
    String topic,
    RecordId id,
    long timestampMillis,
    Bytes key,
    Bytes value,
    Map<String, String> headers) {}
