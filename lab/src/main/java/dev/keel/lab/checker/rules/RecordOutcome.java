package dev.keel.lab.checker.rules;

/**
 * Whether one record was offered, acknowledged, refused, stored or deleted, and when. A subclass
 * says which record it is, and names it for people.
 */
public abstract class RecordOutcome {
  public static final long NEVER = Long.MAX_VALUE;
  public static final int NOT_STORED = -1;

  private final int index;
  private final int producer;
  private int position = NOT_STORED;
  private boolean refused;
  private boolean deleted;
  private long offeredNanos;
  private long acknowledgedNanos = NEVER;
  private long seenNanos = NEVER;

  /** Makes the record that was sent next to a key, no sooner than {@code offeredNanos}. */
  protected RecordOutcome(KeyLog<?> log, int producer, long offeredNanos) {
    this.index = log.sent().size();
    this.producer = producer;
    this.offeredNanos = offeredNanos;
  }

  /** Its place among its key's records, as they were sent. */
  public final int index() {
    return index;
  }

  /** Its place among its key's records, as the audit found them. */
  public final int position() {
    return position;
  }

  public final int producer() {
    return producer;
  }

  public final boolean isStored() {
    return position != NOT_STORED;
  }

  public final boolean isAcknowledged() {
    return acknowledgedNanos != NEVER;
  }

  public final boolean isRefused() {
    return refused;
  }

  public final boolean isDeleted() {
    return deleted;
  }

  public final long offeredNanos() {
    return offeredNanos;
  }

  public final long acknowledgedNanos() {
    return acknowledgedNanos;
  }

  /** When any client first knew that it was stored. */
  public final long knownNanos() {
    return Math.min(acknowledgedNanos, seenNanos);
  }

  public final void offer(long nanos) {
    offeredNanos = nanos;
  }

  public final void acknowledge(long nanos) {
    acknowledgedNanos = nanos;
  }

  public final void refuse() {
    refused = true;
  }

  public final void see(long nanos) {
    seenNanos = Math.min(seenNanos, nanos);
  }

  /** Says that it may rightly be missing from the audit. */
  public final void delete() {
    deleted = true;
  }

  final long seenNanos() {
    return seenNanos;
  }

  final void storeAt(int place) {
    position = place;
  }
}
