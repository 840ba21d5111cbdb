package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.TopicSize;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.wire.DataRequest.GetCopySize;
import java.util.List;

/**
 * Adds the sizes of a topic's active segments, which only their replicas know, to that of its
 * sealed ones. It opens no segment, and a writer that does not answer is not failed over.
 */
public record SizeQuery(TopicContext context) {
  public void run(Topic topic, Callback<TopicSize> done) {
    TopicSize sealed = new TopicSize(topic.sealedSegments().bytes(), false);
    Gather.<ActiveRange, TopicSize>all(
        List.copyOf(topic.ranges()),
        this::measure,
        done.delegateFailure(active -> done.ok(active.stream().reduce(sealed, TopicSize::plus))));
  }

  private void measure(ActiveRange range, Callback<TopicSize> done) {
    TopicSize unknown = new TopicSize(0, true);
    List<DiskId> writerFirst =
        range.placement().replicas().stream().filter(context::isUsable).toList();
    if (writerFirst.isEmpty()) {
      done.ok(unknown);
      return;
    }
    Gather.<DiskId, TopicSize>first(
        writerFirst,
        (replica, found) ->
            context
                .replicas()
                .call(
                    replica,
                    new GetCopySize(range.id()),
                    found.delegateFailure(
                        copy ->
                            found.ok(
                                new TopicSize(copy.bytes(), !replica.equals(range.writer()))))),
        Callback.of(done::ok, failure -> done.ok(unknown)));
  }
}
