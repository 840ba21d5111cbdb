package dev.keel.protocol.segment;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last batches that a Kafka producer has begun to store, which are all that it can be unsure
 * of. By these a listener recognizes their records under new numbers.
 */
public record RecentBatches(List<End> ends) {
  /** A batch's last record. */
  public record End(long number, long fingerprint) {}

  public static final RecentBatches NONE = new RecentBatches(List.of());

  /** Kafka's protocol lets an idempotent producer have so many unacknowledged. */
  private static final int KEPT = 5;

  public RecentBatches with(End added) {
    return new RecentBatches(
        Stream.concat(ends.stream().filter(end -> end.number() != added.number()), Stream.of(added))
            .sorted(Comparator.comparingLong(End::number).reversed())
            .limit(KEPT)
            .toList());
  }

  /** Whether one of these records has already ended a batch, under a number below {@code first}. */
  public boolean endsWithAnyOf(Collection<Long> fingerprints, long first) {
    return ends.stream()
        .anyMatch(end -> end.number() < first && fingerprints.contains(end.fingerprint()));
  }
}
