package dev.keel.protocol.cluster;

/** One run of a broker's process. A later run on the same disk has a higher value. */
public record Boot(long value) {
  /** The high half of a value counts its disk's starts, and the low half is random. */
  public boolean isAfter(Boot other) {
    return value >>> Integer.SIZE > other.value >>> Integer.SIZE;
  }
}
