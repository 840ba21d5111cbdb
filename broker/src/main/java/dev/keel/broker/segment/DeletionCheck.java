package dev.keel.broker.segment;

import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.VnodeRequest.CheckDeletions;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Undoes this broker's deletions in a topic if a late rollback has taken them back, or it would
 * refuse that topic's segments for good. A request for a deleted copy is mostly just late, so the
 * vnodes are asked: all of them, since the copy's descriptor is gone.
 */
final class DeletionCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionCheck.class);
  private static final int TOPICS_AT_ONCE = 500;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private final DataContext context;
  private final Map<TopicId, SegmentId> suspects = new LinkedHashMap<>();

  /** For each topic that is being asked about, the number after the highest fenced since. */
  private final Map<TopicId, Long> fencedBelow = new HashMap<>();

  private boolean busy;

  DeletionCheck(DataContext context) {
    this.context = context;
  }

  /** Another broker takes this one for a replica of the segment. */
  void onWanted(SegmentId segment) {
    if (context.store().isDeleted(segment) && suspects.size() < TOPICS_AT_ONCE) {
      suspects.put(segment.topic(), segment);
      if (!busy) {
        busy = true;
        context.loop().execute(this::ask);
      }
    }
  }

  /** A segment may be opened and fenced while an answer is on its way. */
  void onFence(SegmentId segment) {
    fencedBelow.computeIfPresent(
        segment.topic(), (topic, below) -> Math.max(below, segment.number() + 1));
  }

  private void ask() {
    List<SegmentId> deleted =
        suspects.values().stream().filter(context.store()::isDeleted).toList();
    suspects.clear();
    busy = !deleted.isEmpty();
    if (!busy) {
      return;
    }
    deleted.forEach(segment -> fencedBelow.put(segment.topic(), 0L));
    Ring ring = context.router().ring();
    Gather.<Vnode, CheckDeletions.TakenBack>each(
        ring.vnodes(),
        (vnode, answered) ->
            context
                .router()
                .call(
                    new CheckDeletions(vnode.id(), ring.lastHashOf(vnode), context.self(), deleted),
                    TIMEOUT,
                    result -> {
                      if (result instanceof Result.Ok<CheckDeletions.TakenBack>(var answer)) {
                        answer.unopened().forEach(this::undelete);
                      }
                      answered.complete(result);
                    }),
        all -> {
          fencedBelow.clear();
          context.loop().schedule(PAUSE, this::ask);
        });
  }

  private void undelete(SegmentId unopened) {
    Long below = fencedBelow.remove(unopened.topic());
    if (below != null) {
      LOG.warn(
          "This broker has deleted copies that topic {} still has, since a disk was restored from an old copy. It takes them again.",
          unopened.topic());
      context.store().undelete(new SegmentId(unopened.topic(), Math.max(below, unopened.number())));
    }
  }
}
