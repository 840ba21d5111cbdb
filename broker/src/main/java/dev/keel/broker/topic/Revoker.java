package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Range;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.wire.DataRequest.DropPermits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends a group's permits in a topic. Each writer says that it has dropped them, or its segment is
 * sealed, after which it can commit nothing more to deliver.
 */
final class Revoker {
  private final TopicContext context;
  private final Sealer sealer;

  Revoker(TopicContext context, Sealer sealer) {
    this.context = context;
    this.sealer = sealer;
  }

  void revoke(Topic topic, GroupName group, Callback<Done> done) {
    Map<DiskId, List<Range>> byWriter = new LinkedHashMap<>();
    topic
        .ranges()
        .forEach(
            range ->
                byWriter.computeIfAbsent(range.writer(), unused -> new ArrayList<>()).add(range));
    Gather.<Map.Entry<DiskId, List<Range>>, Done>all(
        List.copyOf(byWriter.entrySet()),
        (writing, ended) ->
            context
                .replicas()
                .call(
                    writing.getKey(),
                    new DropPermits(group),
                    Callback.of(ended::ok, silent -> sealAll(topic, writing.getValue(), ended))),
        done.after(all -> done.ok(Done.DONE)));
  }

  private void sealAll(Topic topic, List<Range> ranges, Callback<Done> done) {
    Gather.<Range, Done>all(
        ranges, (range, ended) -> seal(topic, range, ended), done.after(all -> done.ok(Done.DONE)));
  }

  /** A roll also ends when another's attempt has come to nothing, so its word is not enough. */
  private void seal(Topic topic, Range range, Callback<Done> done) {
    if (context.topics().isActive(topic, range)) {
      sealer.roll(topic, range, done.after(changed -> seal(topic, range, done)));
    } else {
      done.ok(Done.DONE);
    }
  }
}
