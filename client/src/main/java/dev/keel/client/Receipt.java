package dev.keel.client;

import java.util.Optional;

/**
 * The acknowledgment of a record that is stored.
 *
 * @param id the id under which readers get the record. It is empty if the acknowledgment is that of
 *     a resend, which the broker dropped because an earlier attempt had stored the record
 */
public record Receipt(Optional<RecordId> id) {}
