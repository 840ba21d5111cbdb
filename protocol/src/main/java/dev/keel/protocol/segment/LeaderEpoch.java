package dev.keel.protocol.segment;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.result.Failure;

/**
 * One Kafka listener's time as the leader of the producers that share a topic and a client id.
 *
 * <p>The topic's vnode keeps it as the {@linkplain NameClaim#floor floor} of a producer's name,
 * which only rises, and is bounded and expires like any other. A writer refuses an epoch below one
 * that it has seen, and the vnode gives an ended epoch no further segment. So no record is stored
 * after one of the same key from a later epoch.
 *
 * @param number the count of elections, and in its low bits the {@link #listener}
 */
public record LeaderEpoch(ProducerId name, long incarnation, long number) {
  public static final Failure ENDED =
      Failure.refused(
          ErrorCode.CONFLICT,
          "This listener does not lead the topic for that client id, or has not done so throughout this connection: ask for the metadata.");

  /** The number of the epoch that follows {@code number}, which is 0 before the first. */
  public static long numberAfter(long number, int listener) {
    return (((number >> KafkaEndpoint.NODE_ID_BITS) + 1) << KafkaEndpoint.NODE_ID_BITS) | listener;
  }

  /** The leader's {@linkplain KafkaEndpoint#nodeIdOf node id}. */
  public int listener() {
    return (int) (number & ((1 << KafkaEndpoint.NODE_ID_BITS) - 1));
  }

  /** Numbers compare only within one series. A name that was forgotten begins another. */
  public ProducerId series() {
    return name.in(incarnation);
  }
}
