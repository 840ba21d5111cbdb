package dev.keel.broker.topic.repair;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest.DropFollower;
import dev.keel.protocol.wire.TopicRequest.ReplaceFollower;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces an unfit follower of an active segment under the same writer, like BookKeeper's ensemble
 * change. Unlike a roll, it makes no client look the segment up again.
 *
 * <ol>
 *   <li>The writer drops the follower, if the other two replicas hold every committed record and
 *       can accept more. Those two are a majority of both the old and the new placement, and the
 *       writer commits by them alone.
 *   <li>The writer asks this leader, or any later one, for a replacement.
 *   <li>One Raft entry changes the placement, unless a seal has begun.
 *   <li>The writer learns the new placement, and only then counts the new follower and catches it
 *       up.
 * </ol>
 *
 * <p>So whichever placement a seal fences, its majority intersects the quorum of every commit. A
 * segment whose follower cannot be replaced this way is rolled.
 */
public final class FollowerReplacement {
  /**
   * Spaces out the fallback rolls, which clients notice and the writer's rate limit does not cover.
   */
  private static final Duration DELAY_AFTER_ROLL = Duration.ofMillis(100);

  /** One of the {@code unfit} followers is to go: the first that the writer can do without. */
  record Drop(SegmentId segment, List<DiskId> unfit) {}

  private final TopicContext context;
  private final SegmentPlacer placer;
  private final SegmentSealer sealer;

  /**
   * A commit on slow disks outlasts the request. Its repeats wait for that commit, not for another.
   */
  private final Map<ReplaceFollower, List<Callback<Done>>> replacing = new HashMap<>();

  private Deque<Drop> pendingDrops = new ArrayDeque<>();
  private boolean dropInFlight;

  public FollowerReplacement(TopicContext context, SegmentPlacer placer, SegmentSealer sealer) {
    this.context = context;
    this.placer = placer;
    this.sealer = sealer;
  }

  /** Replaces the queue of followers to drop. The requests are sent one at a time. */
  void setPendingDrops(List<Drop> drops) {
    pendingDrops = new ArrayDeque<>(drops);
    if (!dropInFlight) {
      dropNext();
    }
  }

  public void chooseReplacement(ReplaceFollower request, Callback<Placement> done) {
    Topic topic = context.topics().find(request.segment().topic());
    ActiveRange range = topic == null ? null : topic.rangeOf(request.segment()).orElse(null);
    if (topic == null || range == null || range.sealing() != null) {
      Mark.REPLACEMENT_COMES_AFTER_A_SEAL.reach();
      done.refuse(ErrorCode.CONFLICT, "The segment has ended.");
    } else if (range.formerFollowers().contains(request.dropped())) {
      done.ok(range.placement());
    } else {
      List<Callback<Done>> waiting =
          replacing.computeIfAbsent(request, unused -> new ArrayList<>());
      waiting.add(done.delegateFailure(applied -> chooseReplacement(request, done)));
      if (waiting.size() == 1) {
        replace(
            topic,
            range,
            request.dropped(),
            result ->
                requireNonNull(replacing.remove(request)).forEach(each -> each.complete(result)));
      }
    }
  }

  private void replace(Topic topic, ActiveRange range, DiskId dropped, Callback<Done> changed) {
    placer
        .replacementFollowerFor(range, dropped)
        .ifPresentOrElse(
            replacement ->
                context
                    .leadership()
                    .propose(
                        new TopicCommand.ReplaceFollower(
                            range.id(), dropped, replacement, context.tenureOf(replacement)),
                        changed),
            () -> sealer.roll(topic, range, SealReason.FOLLOWER_FAILED, changed));
  }

  private void dropNext() {
    dropInFlight = false;
    while (!dropInFlight && !pendingDrops.isEmpty()) {
      Drop next = pendingDrops.remove();
      Topic topic = context.topics().find(next.segment().topic());
      if (topic != null) {
        topic.rangeOf(next.segment()).ifPresent(range -> drop(topic, range, next.unfit()));
      }
    }
  }

  private void drop(Topic topic, ActiveRange range, List<DiskId> unfit) {
    dropInFlight = true;
    context
        .replicas()
        .call(
            range.writer(),
            new DropFollower(range.id(), unfit.getFirst()),
            Callback.of(
                dropped -> context.loop().execute(this::dropNext),
                failure -> {
                  if (failure.code() == ErrorCode.CONFLICT && unfit.size() > 1) {
                    drop(topic, range, unfit.subList(1, unfit.size()));
                  } else {
                    sealer.roll(topic, range, SealReason.FOLLOWER_FAILED, Callback.ignore());
                    context.loop().schedule(DELAY_AFTER_ROLL, this::dropNext);
                  }
                }));
  }
}
