package dev.keel.protocol.segment;

import dev.keel.common.Bytes;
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
 * @param batches the highest numbers first. Two overlap if a resend was cut differently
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
   * @param packedHashes of all its records while it is one of the last two, and later only of the
   *     first
   * @param nullBits its {@link NullMarks}
   */
  public record Noted(
      long first,
      long last,
      long fingerprint,
      long contents,
      int listener,
      Bytes packedHashes,
      Bytes nullBits) {
    public RecordHashes hashes() {
      return new RecordHashes(packedHashes);
    }

    private boolean isSameAs(Noted other) {
      return first == other.first && last == other.last && !differsFrom(other);
    }

    private boolean overlaps(Noted other) {
      return first <= other.last && other.first <= last;
    }

    private boolean differsFrom(Noted other) {
      if (first > other.first) {
        return other.differsFrom(this);
      }
      long index = other.first - first;
      long shared = Math.min(last, other.last) - other.first + 1;
      if (new NullMarks(nullBits).differFrom(new NullMarks(other.nullBits), index, shared)) {
        return true;
      }
      return (index == 0 && last == other.last)
          ? contents != other.contents
          : hashes().differFrom(other.hashes(), index);
    }

    private long hashedBelow() {
      return first + hashes().count();
    }

    private Noted hashing(int records) {
      return new Noted(
          first, last, fingerprint, contents, listener, hashes().first(records).packed(), nullBits);
    }

    private Noted resent() {
      return new Noted(
          first, last, fingerprint, contents, SEVERAL_LISTENERS, packedHashes, nullBits);
    }
  }

  public static final RecentBatches NONE =
      new RecentBatches(List.of(), false, List.of(), List.of(), 0);

  private static final int PER_LISTENER = 5;
  private static final int MAX_LISTENERS = 3;
  private static final int MAX_ABANDONED = 100;

  /** Sarama, which cuts its resends anew, has no more batches unanswered. */
  private static final int FULLY_HASHED = 2;

  private static final int SEVERAL_LISTENERS = -1;

  /** {@code added} must have no {@link #rivalOf rival}. */
  public RecentBatches with(Noted added) {
    Noted earlier = batches.stream().filter(added::isSameAs).findFirst().orElse(null);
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
                kept.add(batch.hashing(kept.size() < FULLY_HASHED ? RecordHashes.MAX_RECORDS : 1));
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

  /** How many hashes {@link #withFirstHashesOnly} would free. */
  public long spareHashes() {
    return batches.stream().mapToLong(batch -> Math.max(0, batch.hashes().count() - 1)).sum();
  }

  public RecentBatches withFirstHashesOnly() {
    List<Noted> kept = batches.stream().map(batch -> batch.hashing(1)).toList();
    return new RecentBatches(kept, incomplete, abandoned, abandonedEnds, restartedByMillis);
  }

  /** The earliest batch that is known to have another record under one of these numbers. */
  public @Nullable Noted rivalOf(Noted batch) {
    return batches.reversed().stream()
        .filter(each -> each.overlaps(batch) && each.differsFrom(batch))
        .findFirst()
        .orElse(null);
  }

  /**
   * Whether a batch without a rival is known to agree with all that has had its numbers.
   *
   * @param storedBelow the numbers below this one have been used, even if they have no note
   */
  public boolean agreesWith(Noted batch, long storedBelow) {
    long usedBelow = storedBelow;
    long comparedBelow = batch.first();
    for (Noted each : batches.reversed()) {
      if (each.isSameAs(batch)) {
        return true;
      } else if (each.overlaps(batch)) {
        usedBelow = Math.max(usedBelow, each.last() + 1);
        if (each.first() <= comparedBelow) {
          comparedBelow =
              Math.max(comparedBelow, Math.min(each.hashedBelow(), batch.hashedBelow()));
        }
      }
    }
    return comparedBelow > batch.last() || comparedBelow >= usedBelow;
  }

  /** Whether all the batches that have followed {@code batch} are still here. */
  public boolean hasAllAfter(Noted batch) {
    long notedFrom = batches.getFirst().first();
    for (Noted each : batches) {
      notedFrom = each.last() + 1 < notedFrom ? notedFrom : Math.min(notedFrom, each.first());
    }
    return notedFrom <= batch.last() + 1;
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
