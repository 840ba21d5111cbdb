package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.wire.DataRequest.DropFollower;
import dev.keel.protocol.wire.TopicRequest.ReplaceFollower;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Replaces a poor follower of an active segment, which goes on under the same writer. Unlike a
 * roll, this sends no client to look again.
 *
 * <ol>
 *   <li>The writer dismisses the follower, if the other two replicas hold all that is committed and
 *       can take more. They are a majority of the old placement and of the new, and it commits by
 *       them alone.
 *   <li>It asks for a substitute, of this leader or any later one.
 *   <li>One entry changes the placement, unless a seal has begun.
 *   <li>The writer is told, and only then counts on the new follower, and catches it up.
 * </ol>
 *
 * <p>So whichever placement a seal fences, its majority has a part in every commit. A segment that
 * cannot be mended in this way is rolled.
 */
public final class FollowerReplacement {
  /** A roll is felt, and the writer's own pace does not hold it back. */
  private static final Duration DELAY_AFTER_ROLL = Duration.ofMillis(100);

  private final TopicContext context;
  private final SegmentPlacer placer;
  private final SegmentSealer sealer;
  private Deque<DropFollower> pendingDrops = new ArrayDeque<>();
  private boolean dropInFlight;

  public FollowerReplacement(TopicContext context, SegmentPlacer placer, SegmentSealer sealer) {
    this.context = context;
    this.placer = placer;
    this.sealer = sealer;
  }

  /** Has these made, one at a time, in place of those that were wanted before. */
  void setPendingDrops(List<DropFollower> drops) {
    pendingDrops = new ArrayDeque<>(drops);
    if (!dropInFlight) {
      dropNext();
    }
  }

  public void chooseReplacement(ReplaceFollower request, Callback<Placement> done) {
    Topic topic = context.topics().find(request.segment().topic());
    ActiveRange range = topic == null ? null : topic.rangeOf(request.segment()).orElse(null);
    if (topic == null || range == null || range.sealing() != null) {
      done.refuse(ErrorCode.CONFLICT, "The segment has ended.");
    } else if (range.formerFollowers().contains(request.dropped())) {
      done.ok(range.placement());
    } else {
      Callback<Done> changed = done.delegateFailure(applied -> chooseReplacement(request, done));
      placer
          .replacementFollowerFor(range)
          .ifPresentOrElse(
              replacement ->
                  context
                      .leadership()
                      .propose(
                          new TopicCommand.ReplaceFollower(
                              range.id(), request.dropped(), replacement),
                          changed),
              () -> sealer.roll(topic, range, changed));
    }
  }

  private void dropNext() {
    dropInFlight = false;
    while (!dropInFlight && !pendingDrops.isEmpty()) {
      DropFollower next = pendingDrops.remove();
      Topic topic = context.topics().find(next.segment().topic());
      if (topic != null) {
        topic.rangeOf(next.segment()).ifPresent(range -> drop(topic, range, next));
      }
    }
  }

  private void drop(Topic topic, ActiveRange range, DropFollower request) {
    dropInFlight = true;
    context
        .replicas()
        .call(
            range.writer(),
            request,
            Callback.of(
                dropped -> context.loop().execute(this::dropNext),
                failure -> {
                  sealer.roll(topic, range, Callback.ignore());
                  context.loop().schedule(DELAY_AFTER_ROLL, this::dropNext);
                }));
  }
}
