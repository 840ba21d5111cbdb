package dev.keel.client;

import dev.keel.common.Bytes;
import java.util.Map;

/**
 * A record as a reader gets it.
 *
 * @param timestampMillis when a broker took it
 */
public record ReadRecord(
    String topic,
    RecordId id,
    long timestampMillis,
    Bytes key,
    Bytes value,
    Map<String, String> headers) {}
