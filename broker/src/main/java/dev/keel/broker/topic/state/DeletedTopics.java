package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Tells a topic that a vnode has deleted from one whose creation a rollback has taken back. It
 * remembers the deleted topics with the highest layout versions. Versions only rise, so a topic
 * with a higher one than any that is forgotten is not among the forgotten.
 *
 * @param count how many topics the vnode has ever deleted
 * @param forgottenUpTo no deleted topic that {@code latest} lacks had a higher layout version
 * @param countByName for each bucket of names, the count at its last deletion. Empty if that is
 *     taken to be {@code count} for all
 */
public record DeletedTopics(
    long count, long forgottenUpTo, List<Deleted> latest, List<Long> countByName) {
  public static final DeletedTopics NONE = new DeletedTopics(0, 0, List.of(), List.of());

  static final int REMEMBERED = 256;
  private static final int BUCKETS = 64;

  /** A topic, with the last layout version that it had. */
  public record Deleted(TopicId id, long layoutVersion) {}

  /** Of a topic that does not exist, given any layout version that it has had. */
  public boolean mayInclude(TopicId topic, long layoutVersion) {
    return layoutVersion <= forgottenUpTo
        || latest.stream().anyMatch(deleted -> deleted.id().equals(topic));
  }

  /** Rises with each deletion of this name, and with few of other names. */
  public long countFor(TopicName name) {
    return countByName.isEmpty() ? count : countByName.get(bucketOf(name));
  }

  DeletedTopics with(TopicName name, TopicId topic, long layoutVersion) {
    List<Long> counts =
        new ArrayList<>(countByName.isEmpty() ? Collections.nCopies(BUCKETS, count) : countByName);
    counts.set(bucketOf(name), count + 1);
    List<Deleted> kept = new ArrayList<>(latest);
    kept.add(new Deleted(topic, layoutVersion));
    long forgotten = forgottenUpTo;
    if (kept.size() > REMEMBERED) {
      Deleted oldest = Collections.min(kept, Comparator.comparingLong(Deleted::layoutVersion));
      kept.remove(oldest);
      forgotten = Math.max(forgotten, oldest.layoutVersion());
    }
    return new DeletedTopics(count + 1, forgotten, List.copyOf(kept), List.copyOf(counts));
  }

  /** The survivor of a recovery may have missed any deletion. */
  DeletedTopics afterRecovery(long counterFloor) {
    return new DeletedTopics(
        Math.max(count, counterFloor), Math.max(forgottenUpTo, counterFloor), List.of(), List.of());
  }

  /** Lost entries may have counted deletions that callers still know of. */
  DeletedTopics skippedBy(long jump) {
    return new DeletedTopics(count + jump, forgottenUpTo, latest, List.of());
  }

  private static int bucketOf(TopicName name) {
    return Math.floorMod(Ring.hashOf(name.value()), BUCKETS);
  }
}
