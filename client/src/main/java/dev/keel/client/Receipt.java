package dev.keel.client;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * The acknowledgment of a record that is stored.
 *
 * @param id the id under which readers get the record. It is empty if the acknowledgment is that of
 *     a resend, which the broker dropped because an earlier attempt had stored the record
 * @param timestampMillis the time of its append, as readers get it. It is empty when the id is
 */
public record Receipt(Optional<RecordId> id, OptionalLong timestampMillis) {
  /** A receipt without a time. */
  public Receipt(Optional<RecordId> id) {
    this(id, OptionalLong.empty());
  }
}
