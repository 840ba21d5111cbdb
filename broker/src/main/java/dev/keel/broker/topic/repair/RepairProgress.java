package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.TopicCommand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Follows one vnode's re-replication from its first new copy to its last, for the log. */
final class RepairProgress {
  private final TopicContext context;
  private final Deque<TopicCommand.AddReplicas.Addition> unfinished = new ArrayDeque<>();
  private int copies;
  private long beganNanos;

  RepairProgress(TopicContext context) {
    this.context = context;
  }

  void ordered(List<TopicCommand.AddReplicas.Addition> additions) {
    if (copies == 0) {
      beganNanos = context.loop().nanoTime();
      context.events().repairBegan(context.vnode());
    }
    copies += additions.size();
    unfinished.addAll(additions);
    context.events().copiesOrdered(additions.size());
  }

  /** {@code moreToOrder} is whether segments still wait for a replica to be chosen. */
  void review(boolean moreToOrder) {
    unfinished.removeIf(
        copy -> !context.topics().replicaTasks().hasPendingTask(copy.disk(), copy.segment()));
    if (copies > 0 && unfinished.isEmpty() && !moreToOrder) {
      context.events().repairEnded(context.vnode(), copies, context.loop().nanoTime() - beganNanos);
      copies = 0;
    }
  }
}
