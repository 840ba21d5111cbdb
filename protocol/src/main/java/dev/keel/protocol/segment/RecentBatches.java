package dev.keel.protocol.segment;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
 * @param abandonedEnds the number after each of those batches, where a producer may yet go on
 * @param restartedByMillis a time by which the name had last been restarted
 */
public record RecentBatches(
    List<Noted> batches,
    boolean incomplete,
    List<Long> abandoned,
    List<Long> abandonedEnds,
    long restartedByMillis) {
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

  public static final RecentBatches NONE =
      new RecentBatches(List.of(), false, List.of(), List.of(), 0);

  private static final int PER_LISTENER = 5;
  private static final int MAX_LISTENERS = 3;
  private static final int MAX_ABANDONED = 100;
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
    return new RecentBatches(List.copyOf(kept), false, abandoned, abandonedEnds, restartedByMillis);
  }

  public RecentBatches asIncomplete() {
    return new RecentBatches(batches, true, abandoned, abandonedEnds, restartedByMillis);
  }

  /** Frees all the numbers, and remembers only what the batches held and where they ended. */
  public RecentBatches allAbandoned(long byMillis) {
    return new RecentBatches(
        List.of(),
        incomplete,
        latest(Noted::contents, abandoned),
        latest(batch -> batch.last() + 1, abandonedEnds),
        byMillis);
  }

  public RecentBatches dated(long millis) {
    return new RecentBatches(batches, incomplete, abandoned, abandonedEnds, millis);
  }

  public RecentBatches withoutAbandoned() {
    return new RecentBatches(batches, incomplete, List.of(), List.of(), 0);
  }

  /** The batch of other records that has some of the same numbers. */
  public @Nullable Noted rivalOf(Noted batch) {
    Noted earlier = sharingNumbersWith(batch);
    return earlier == null || earlier.isSameAs(batch) ? null : earlier;
  }

  /** Whether all the batches that have followed {@code batch} are still here. */
  public boolean hasAllAfter(Noted batch) {
    long noted =
        batches.stream()
            .filter(each -> each.first() > batch.last())
            .mapToLong(each -> each.last() - each.first() + 1)
            .sum();
    return noted == batches.getFirst().last() - batch.last();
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

  private List<Long> latest(Function<Noted, Long> field, List<Long> older) {
    return Stream.concat(batches.stream().map(field), older.stream())
        .distinct()
        .limit(MAX_ABANDONED)
        .toList();
  }
}
