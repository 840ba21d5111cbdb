package dev.keel.protocol.segment;

import java.time.Duration;

/**
 * The last batch of a name among some that a topic's vnode may know nothing of.
 *
 * @param producer the identity that the batch bears
 */
public record LastNamedBatch(
    ProducerId name, ProducerId producer, long lastSequence, long timestampMillis) {
  /** A name is remembered for a day, and clocks differ. */
  public static final long RESEND_MILLIS = Duration.ofHours(25).toMillis();

  public static LastNamedBatch of(Batch batch) {
    return new LastNamedBatch(
        batch.sender(), batch.producer(), batch.lastSequence(), batch.timestampMillis());
  }

  /** After that the name may have expired, and begun its numbers afresh. */
  public boolean mayBeResentAt(long nowMillis) {
    return timestampMillis > nowMillis - RESEND_MILLIS;
  }
}
