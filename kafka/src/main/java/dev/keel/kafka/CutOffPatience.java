package dev.keel.kafka;

import java.util.function.BooleanSupplier;

/**
 * Decides when a broker in a minority sends one connection's producer away. With {@code acks=0} the
 * batches that it drops are never sent again, so they first wait in case the cut is short.
 */
final class CutOffPatience {
  private final BooleanSupplier inMinority;
  private final BooleanSupplier withoutAcks;
  private boolean wasInMinority;
  private long sinceNanos;

  CutOffPatience(BooleanSupplier inMinority, BooleanSupplier withoutAcks) {
    this.inMinority = inMinority;
    this.withoutAcks = withoutAcks;
  }

  boolean isOver() {
    long now = System.nanoTime();
    sinceNanos = wasInMinority ? sinceNanos : now;
    wasInMinority = inMinority.getAsBoolean();
    return wasInMinority
        && (!withoutAcks.getAsBoolean()
            || now - sinceNanos > ProduceResponder.OPTIONS.timeout().toNanos());
  }
}
