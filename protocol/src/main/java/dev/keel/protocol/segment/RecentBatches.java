package dev.keel.protocol.segment;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last batches that a Kafka producer has begun to store, which are all that it can be unsure
 * of. By these a listener recognizes their records under new numbers, and other records under
 * theirs.
 *
 * <p>Kafka's protocol lets a producer have five unacknowledged batches on a connection. But the
 * Java producer goes on at a new leader while it waits for the old, so each listener has its own
 * five. So have the batches that were resent to another, since those are older than its own.
 *
 * @param batches the highest numbers first
 * @param incomplete whether later ones may have been lost with the vnode, and none is noted since
 * @param abandoned the {@link Noted#contents} of the batches from before the name was restarted
 */
public record RecentBatches(List<Noted> batches, boolean incomplete, List<Long> abandoned) {
  /**
   * One batch.
   *
   * @param fingerprint of its last record, with the timestamp
   * @param contents a hash of all its records, without the timestamps, which KafkaJS renews
   * @param listener the node id of the listener that got it
   */
  public record Noted(long first, long last, long fingerprint, long contents, int listener) {
    public boolean isSameAs(Noted other) {
      return first == other.first && last == other.last && contents == other.contents;
    }

    private Noted resent() {
      return new Noted(first, last, fingerprint, contents, SEVERAL_LISTENERS);
    }
  }

  public static final RecentBatches NONE = new RecentBatches(List.of(), false, List.of());

  private static final int PER_LISTENER = 5;
  private static final int MAX_LISTENERS = 3;
  private static final int MAX_ABANDONED = PER_LISTENER * (MAX_LISTENERS + 1);
  private static final int SEVERAL_LISTENERS = -1;

  /** Any other batch that shares numbers with {@code added} must have been refused. */
  public RecentBatches with(Noted added) {
    Noted earlier = sharingNumbersWith(added);
    Noted noted =
        earlier == null || earlier.listener() == added.listener() ? added : added.resent();
    Map<Integer, Integer> counts = new HashMap<>(Map.of(SEVERAL_LISTENERS, 0));
    List<Noted> kept = new ArrayList<>();
    Stream.concat(batches.stream().filter(batch -> !batch.equals(earlier)), Stream.of(noted))
        .sorted(Comparator.comparingLong(Noted::last).reversed())
        .forEachOrdered(
            batch -> {
              if ((counts.containsKey(batch.listener()) || counts.size() <= MAX_LISTENERS)
                  && counts.merge(batch.listener(), 1, Integer::sum) <= PER_LISTENER) {
                kept.add(batch);
              }
            });
    return new RecentBatches(List.copyOf(kept), false, abandoned);
  }

  public RecentBatches asIncomplete() {
    return new RecentBatches(batches, true, abandoned);
  }

  /** Frees all the numbers, and remembers only what the batches held. */
  public RecentBatches allAbandoned() {
    Stream<Long> all = Stream.concat(batches.stream().map(Noted::contents), abandoned.stream());
    return new RecentBatches(List.of(), incomplete, all.distinct().limit(MAX_ABANDONED).toList());
  }

  public RecentBatches withoutAbandoned(long contents) {
    return new RecentBatches(
        batches, incomplete, abandoned.stream().filter(each -> each != contents).toList());
  }

  /** The batch of other records that begins at the same number. */
  public @Nullable Noted rivalOf(Noted batch) {
    Noted earlier = sharingNumbersWith(batch);
    return earlier != null && earlier.first() == batch.first() && !earlier.isSameAs(batch)
        ? earlier
        : null;
  }

  /** The earliest, if there are several. */
  public @Nullable Noted sharingNumbersWith(Noted other) {
    return batches.reversed().stream()
        .filter(batch -> batch.first() <= other.last() && other.first() <= batch.last())
        .findFirst()
        .orElse(null);
  }

  /** Whether one of these records may have ended a batch, under a number below {@code first}. */
  public boolean endsWithAnyOf(Collection<Long> fingerprints, long first) {
    return incomplete
        || batches.stream()
            .anyMatch(batch -> batch.last() < first && fingerprints.contains(batch.fingerprint()));
  }
}
