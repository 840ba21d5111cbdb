package dev.keel.broker.topic.state;

import dev.keel.protocol.segment.TopicId;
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
 */
public record DeletedTopics(long count, long forgottenUpTo, List<Deleted> latest) {
  public static final DeletedTopics NONE = new DeletedTopics(0, 0, List.of());

  static final int REMEMBERED = 256;

  /** A topic, with the last layout version that it had. */
  public record Deleted(TopicId id, long layoutVersion) {}

  /** Of a topic that does not exist, given any layout version that it has had. */
  public boolean mayInclude(TopicId topic, long layoutVersion) {
    return layoutVersion <= forgottenUpTo
        || latest.stream().anyMatch(deleted -> deleted.id().equals(topic));
  }

  DeletedTopics with(TopicId topic, long layoutVersion) {
    List<Deleted> kept = new ArrayList<>(latest);
    kept.add(new Deleted(topic, layoutVersion));
    long forgotten = forgottenUpTo;
    if (kept.size() > REMEMBERED) {
      Deleted oldest = Collections.min(kept, Comparator.comparingLong(Deleted::layoutVersion));
      kept.remove(oldest);
      forgotten = Math.max(forgotten, oldest.layoutVersion());
    }
    return new DeletedTopics(count + 1, forgotten, List.copyOf(kept));
  }

  /** The survivor of a recovery may have missed any deletion. */
  DeletedTopics afterRecovery(long counterFloor) {
    return new DeletedTopics(
        Math.max(count, counterFloor), Math.max(forgottenUpTo, counterFloor), List.of());
  }
}
