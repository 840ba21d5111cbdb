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
 * again. A final error makes it begin a new epoch. KafkaJS never does, so in the end its name
 * restarts beyond the gap. A new leader counts afresh.
 */
final class LastingGaps {
  private static final int MAX_REFUSALS = 5;

  /** Twice as long as KafkaJS waits, by default, for a batch that may still fill the gap. */
  private static final long PATIENCE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final int MAX_PRODUCERS = 10_000;

  private static final Failure LASTING =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The topic lacks earlier records of this producer, as after a restore from a backup.");

  private record Producer(TopicName topic, ProducerId name) {}

  private record Refusals(long first, int count, long sinceNanos) {}

  private final SequencedMap<Producer, Refusals> refusals = new LinkedHashMap<>();

  /** Whether a Kafka producer still makes this claim, long after its refusal has become final. */
  boolean hasLasted(ClaimName claim, long nowNanos) {
    Refusals earlier = refusals.get(new Producer(claim.topic(), claim.name()));
    return claim.rules().outlivesTopic()
        && earlier != null
        && earlier.first() == claim.first()
        && earlier.count() == MAX_REFUSALS
        && nowNanos - earlier.sinceNanos() >= PATIENCE_NANOS;
  }

  /** Gives the answer back, unless it has refused the same claim for a gap too often. */
  Result<NameClaim> review(ClaimName claim, Result<NameClaim> answer, long nowNanos) {
    var producer = new Producer(claim.topic(), claim.name());
    Refusals earlier = refusals.remove(producer);
    if (!(answer instanceof Result.Failed<NameClaim>(var failure))
        || failure.code() != ErrorCode.BAD_REQUEST) {
      return answer;
    }
    if (earlier == null || earlier.first() != claim.first()) {
      earlier = new Refusals(claim.first(), 0, nowNanos);
    }
    int count = earlier.count() + 1;
    if (refusals.size() == MAX_PRODUCERS) {
      refusals.pollFirstEntry();
    }
    refusals.put(
        producer, new Refusals(claim.first(), Math.min(count, MAX_REFUSALS), earlier.sinceNanos()));
    return count < MAX_REFUSALS ? answer : Result.failed(LASTING);
  }
}
