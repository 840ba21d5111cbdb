package dev.keel.broker.topic.retention;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.Floor;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Drops the oldest records of segments that are too large for their topic's retention by size, as
 * those are that were written before it was lowered. It works on one segment at a time.
 */
final class SegmentTrimmer {
  /** The segment's newest {@code keptBytes} must stay. */
  private record Candidate(SealedSegment sealed, long keptBytes, TopicSettings settings) {}

  private final TopicContext context;

  /** Those whose first batch must stay, so that they are not read again in each round. */
  private final Set<Candidate> indivisible = new HashSet<>();

  private boolean busy;

  SegmentTrimmer(TopicContext context) {
    this.context = context;
  }

  void runRound() {
    if (!busy) {
      Set<Candidate> candidates = new LinkedHashSet<>();
      context.topics().all().stream()
          .filter(SegmentTrimmer::isTooLarge)
          .forEach(topic -> candidates.addAll(candidatesOf(topic)));
      indivisible.retainAll(candidates);
      candidates.removeAll(indivisible);
      trimEach(candidates.iterator());
    }
  }

  /** Whether it has more than segments that were rolled for this retention would leave. */
  private static boolean isTooLarge(Topic topic) {
    TopicSettings settings = topic.settings();
    return settings.retentionBytes() != TopicSettings.UNLIMITED
        && !topic.isRetentionPaused()
        && topic.sealedSegments().bytes() - settings.retentionBytes()
            > 2L * topic.ranges().size() * settings.rollAtBytes();
  }

  /** Only a segment that follows no other, since the floor rises over all earlier records. */
  private static List<Candidate> candidatesOf(Topic topic) {
    TopicSettings settings = topic.settings();
    List<SealedSegment> oldest = topic.sealedSegments().oldest(topic.ranges().size());
    List<Candidate> candidates = new ArrayList<>();
    KeySet unseen = KeySet.ALL;
    for (int i = 0; i < oldest.size(); i++) {
      SealedSegment sealed = oldest.get(i);
      KeySet keys = KeySet.of(sealed.segment().keys());
      if (unseen.containsAll(keys) && sealed.bytes() > 2 * settings.rollAtBytes()) {
        long keptBytes =
            settings.retentionBytes() - topic.sealedSegments().bytesWrittenAfter(i + 1);
        if (keptBytes > 0 && sealed.bytes() - keptBytes > settings.rollAtBytes()) {
          candidates.add(new Candidate(sealed, keptBytes, settings));
        }
      }
      unseen = unseen.minus(keys);
    }
    return candidates;
  }

  private void trimEach(Iterator<Candidate> candidates) {
    busy = candidates.hasNext();
    if (busy) {
      Candidate next = candidates.next();
      Callback<Done> done = result -> context.loop().execute(() -> trimEach(candidates));
      new TrimSearch(
              context,
              next.sealed(),
              next.keptBytes(),
              done.delegateFailure(rest -> trim(next, rest, done)))
          .stepBack();
    }
  }

  private void trim(Candidate candidate, TrimSearch.Rest rest, Callback<Done> done) {
    SealedSegment sealed = candidate.sealed();
    Topic topic = context.topics().find(sealed.id().topic());
    if (topic == null || rest.start() <= sealed.segment().start()) {
      indivisible.add(candidate);
      done.ok(Done.DONE);
      return;
    }
    NavigableSet<Long> boundaries = new TreeSet<>(topic.boundaries());
    Callback<Floor> found =
        done.delegateFailure(
            floor -> {
              var expiry =
                  new TopicCommand.Expire(
                      topic.id(),
                      candidate.settings(),
                      List.of(),
                      floor.exact(),
                      boundaries.size(),
                      floor.unread());
              context
                  .leadership()
                  .propose(
                      new TopicCommand.Trim(expiry, sealed.id(), rest.start(), rest.bytes()), done);
            });
    new FloorSearch(
            context, boundaries, List.of(sealed.cutAt(rest.start())), unread -> false, found)
        .start();
  }
}
