package dev.keel.protocol.segment;

/**
 * Who first sent a record of an orphaned tail. It is stored with the record when that is
 * republished, so a resend in a tail that is listed only later is still known for one.
 *
 * @param sequence the producer's number for it, as {@link Batch#sequenceBounds} gives it
 * @param tail the {@link dev.keel.protocol.topic.OrphanedTail#beginning beginning} of that tail
 */
public record RecordOrigin(ProducerId producer, long sequence, long tail) {}
