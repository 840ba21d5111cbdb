package dev.keel.broker.topic.leader;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Notices a Kafka producer that will never fill its gap, since a restore has taken acknowledged
 * batches away. A producer resends from its first unacknowledged batch, so that one comes again and
 * again. A final error makes it begin a new epoch. KafkaJS never does, so in the end the name
 * restarts beyond the gap. A new leader counts afresh.
 */
final class LastingGaps {
  private static final int MAX_REFUSALS = 5;

  /** Twice as long as KafkaJS waits, by default, for a batch that may still fill the gap. */
  private static final long PATIENCE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final int MAX_GAPS = 10_000;

  private static final Failure LASTING =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The topic lacks earlier records of this producer, as after a restore from a backup.");

  /** It begins at {@code from}. Once any of it is filled, what is left is another gap. */
  private record Gap(TopicName topic, ProducerId name, long from) {}

  /**
   * @param count how often the claim of {@code first} has been refused
   * @param total that, and the lower claims that went before it, since {@code sinceNanos}
   */
  private record Refusals(long first, int count, int total, long sinceNanos) {
    Refusals plus(long next) {
      int same = next == first ? count : 0;
      return new Refusals(
          next, Math.min(same + 1, MAX_REFUSALS), Math.min(total + 1, MAX_REFUSALS), sinceNanos);
    }
  }

  private final SequencedMap<Gap, Refusals> refusals = new LinkedHashMap<>();

  /**
   * Whether a Kafka producer has been refused for long, and has never gone back towards the gap.
   */
  boolean hasLasted(ClaimName claim, long from, long nowNanos) {
    Refusals earlier = refusals.get(new Gap(claim.topic(), claim.name(), from));
    return claim.rules().outlivesTopic()
        && earlier != null
        && earlier.first() <= claim.first()
        && earlier.total() == MAX_REFUSALS
        && nowNanos - earlier.sinceNanos() >= PATIENCE_NANOS;
  }

  /** Gives the answer back, unless it has refused the same claim for a gap too often. */
  Result<NameClaim> review(ClaimName claim, long from, Result<NameClaim> answer, long nowNanos) {
    var gap = new Gap(claim.topic(), claim.name(), from);
    Refusals earlier = refusals.remove(gap);
    if (!(answer instanceof Result.Failed<NameClaim>(var failure))
        || failure.code() != ErrorCode.BAD_REQUEST) {
      return answer;
    }
    if (earlier == null || claim.first() < earlier.first()) {
      earlier = new Refusals(claim.first(), 0, 0, nowNanos);
    }
    Refusals counted = earlier.plus(claim.first());
    if (refusals.size() == MAX_GAPS) {
      refusals.pollFirstEntry();
    }
    refusals.put(gap, counted);
    return counted.count() < MAX_REFUSALS ? answer : Result.failed(LASTING);
  }
}
