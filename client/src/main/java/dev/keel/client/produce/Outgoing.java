package dev.keel.client.produce;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.NewRecord;
import dev.keel.protocol.result.Done;
import java.util.concurrent.CompletableFuture;

/** A record on its way. */
final class Outgoing {
  private static final int OVERHEAD_BYTES = 160;

  final NewRecord record;
  final long size;
  final long keyHash;
  final CompletableFuture<Done> future = new CompletableFuture<>();

  /** Its place among all that its producer has sent. */
  long ticket;

  /** Its number in its topic. */
  long sequence;

  long deadlineNanos;

  /** Whether some attempt ended without a refusal. */
  boolean maybeStored;

  Outgoing(NewRecord record) {
    this.record = record;
    this.size = record.size();
    this.keyHash = KeyRange.hash(record.key());
  }

  /** About how much memory it holds. */
  long weight() {
    return size + OVERHEAD_BYTES;
  }
}
