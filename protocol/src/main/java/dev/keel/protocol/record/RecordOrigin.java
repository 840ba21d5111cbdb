package dev.keel.protocol.record;

/**
 * Who first sent a record of an orphaned tail. It is stored with the record when that is
 * republished, so a resend in a tail that is listed only later is still known for one.
 *
 * @param producer the id of its batch's sender
 * @param sequence its number if that producer is named, and otherwise the highest that it can have
 * @param tail tells that tail from those that begin elsewhere
 */
public record RecordOrigin(long producer, long sequence, long tail) {}
