package dev.keel.client.internal.subscribe;

import dev.keel.client.Delivery;
import dev.keel.common.Cursor;

/** A delivery that the subscription's commits do not cover yet. */
final class OpenDelivery {
  final long polledNanos;

  /** It leaves out the records that have been given back. */
  Cursor cursor;

  /**
   * How many of its records have been neither handled, nor stored in the dead-letter topic, nor
   * given back.
   */
  int unhandled;

  OpenDelivery(Delivery delivery, long polledNanos) {
    this.cursor = delivery.cursor();
    this.polledNanos = polledNanos;
    this.unhandled = delivery.records().size();
  }
}
