package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Range;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.wire.DataRequest.Dismiss;
import dev.keel.protocol.wire.TopicRequest.Substitute;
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
final class Substitutes {
  /** A roll is felt, and the writer's own pace does not hold it back. */
  private static final Duration AFTER_A_ROLL = Duration.ofMillis(100);

  private final TopicContext context;
  private final Placer placer;
  private final Sealer sealer;
  private Deque<Dismiss> wanted = new ArrayDeque<>();
  private boolean underWay;

  Substitutes(TopicContext context, Placer placer, Sealer sealer) {
    this.context = context;
    this.placer = placer;
    this.sealer = sealer;
  }

  /** Has these made, one at a time, in place of those that were wanted before. */
  void want(List<Dismiss> dismissals) {
    wanted = new ArrayDeque<>(dismissals);
    if (!underWay) {
      dismissNext();
    }
  }

  void name(Substitute request, Callback<Placement> done) {
    Topic topic = context.topics().find(request.segment().topic());
    Range range = topic == null ? null : topic.rangeOf(request.segment()).orElse(null);
    if (topic == null || range == null || range.sealing() != null) {
      done.refuse(ErrorCode.CONFLICT, "The segment has ended.");
    } else if (range.dismissed().contains(request.dismissed())) {
      done.ok(range.placement());
    } else {
      Callback<Done> changed = done.after(applied -> name(request, done));
      placer
          .substituteIn(range)
          .ifPresentOrElse(
              in ->
                  context
                      .leadership()
                      .propose(
                          new TopicCommand.Substitute(range.id(), request.dismissed(), in),
                          changed),
              () -> sealer.roll(topic, range, changed));
    }
  }

  private void dismissNext() {
    underWay = false;
    while (!underWay && !wanted.isEmpty()) {
      Dismiss next = wanted.remove();
      Topic topic = context.topics().find(next.segment().topic());
      if (topic != null) {
        topic.rangeOf(next.segment()).ifPresent(range -> dismiss(topic, range, next));
      }
    }
  }

  private void dismiss(Topic topic, Range range, Dismiss request) {
    underWay = true;
    context
        .replicas()
        .call(
            range.writer(),
            request,
            Callback.of(
                dismissed -> context.loop().execute(this::dismissNext),
                failure -> {
                  sealer.roll(topic, range, Callback.ignore());
                  context.loop().schedule(AFTER_A_ROLL, this::dismissNext);
                }));
  }
}
