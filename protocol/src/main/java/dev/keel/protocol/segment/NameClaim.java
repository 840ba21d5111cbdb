package dev.keel.protocol.segment;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;

/**
 * What a topic's vnode grants to a producer that sends under a name.
 *
 * @param incarnation new whenever the topic learns the name afresh, so that the numbers that a
 *     writer still remembers of a forgotten name never make a record pass for a duplicate
 * @param floor the producer may have skipped any number below this one. From here on, a record is
 *     stored if a higher number of its key is
 * @param losses how often the topic has given up records without knowing their numbers. A producer
 *     must then claim again, or its later numbers would pass the lost ones off as stored
 */
public record NameClaim(long incarnation, long floor, int losses) {
  /** The answer to a record below the floor. */
  public static final Failure NUMBER_PASSED =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The producer's name has gone on to later sequence numbers, and the topic cannot tell whether it has this record: resend only from the first that was not acknowledged.");

  /** Whether a producer that was granted {@code earlier} may carry on under this claim. */
  public boolean continues(NameClaim earlier) {
    return incarnation == earlier.incarnation && losses == earlier.losses;
  }
}
