package dev.keel.protocol.segment;

/**
 * The Kafka listener that took a name last, and so may send under it.
 *
 * @param listener its node id
 * @param boot new at each of its starts
 * @param takeover the floor with which this boot last took the name from another listener, or 0
 */
public record NameHolder(int listener, long boot, long takeover) {
  /** Each taking of a name raises its floor by at least so many numbers. */
  public static final long NUMBERS_PER_TENURE = 1L << 32;
}
