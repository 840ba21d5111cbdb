package dev.keel.broker.topic.seal;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.SealPlan;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.common.Outcome;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.TopicId;
import java.util.HashSet;
import java.util.Set;

/**
 * Deletes topics. The segments are sealed first, so that no writer acknowledges anything once the
 * topic is gone.
 *
 * <p>An offline range must be revived for that, though nobody has accepted the loss of its records
 * from a topic that lives on. So from then on the deletion needs no caller: any leader finishes it.
 */
public final class TopicDeletion {
  private final TopicContext context;
  private final SegmentSealer sealer;
  private final OfflineRangeRevival revival;
  private final Set<TopicId> resumed = new HashSet<>();

  public TopicDeletion(TopicContext context, SegmentSealer sealer, OfflineRangeRevival revival) {
    this.context = context;
    this.sealer = sealer;
    this.revival = revival;
  }

  public void delete(TopicId id, Callback<Done> done) {
    Topic topic = context.topics().find(id);
    if (topic == null) {
      done.ok(Done.DONE);
    } else if (topic.hasOfflineRange(context.map())) {
      Callback<Done> rest =
          Callback.of(done::ok, failure -> done.fail(failure.withOutcome(Outcome.UNKNOWN)));
      revival.reviveForDeletion(topic, done.delegateFailure(revived -> delete(id, rest)));
    } else {
      sealer.replace(
          topic,
          SealPlan.DELETE,
          SealReason.DELETION,
          done.delegateFailure(changed -> delete(id, done)));
    }
  }

  public void runRound() {
    for (Topic topic : context.topics().all().stream().filter(Topic::mustBeDeleted).toList()) {
      if (resumed.add(topic.id())) {
        delete(topic.id(), result -> resumed.remove(topic.id()));
      }
    }
  }
}
