package dev.keel.broker.topic.leader;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.locate.SegmentOpener;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.AcknowledgedEnd;
import dev.keel.protocol.wire.DataRequest.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives a topic's new settings to its writers, and to the copies in which a recovery would look for
 * them. Those of the active segments are not enough, since one that is sealed empty is deleted. The
 * newest sealed segments stay for as long as any older record does.
 */
final class SettingsSpread {
  /** More than one, since a disaster may take all the replicas of one. */
  private static final int SEALED_SEGMENTS = 16;

  private final TopicContext context;
  private final SegmentOpener opener;
  private final Topic topic;

  SettingsSpread(TopicContext context, SegmentOpener opener, Topic topic) {
    this.context = context;
    this.opener = opener;
    this.topic = topic;
  }

  /** The writers come first, which ends any seals. Brokers that do not answer are passed over. */
  void run(Runnable then) {
    Gather.<ActiveRange, AcknowledgedEnd>each(
        List.copyOf(topic.ranges()),
        (range, told) -> opener.progress(topic, range, told),
        ends -> tellReplicas(then));
  }

  private void tellReplicas(Runnable then) {
    List<Consumer<Callback<Done>>> calls = new ArrayList<>();
    topic.ranges().forEach(range -> calls.add(done -> opener.describe(topic, range, done)));
    for (SealedSegment segment : topic.sealedSegments().newest(SEALED_SEGMENTS)) {
      var request =
          new StoreSettings(segment.id(), topic.settings(), topic.settingsVersion(), topic.term());
      segment.replicas().stream()
          .filter(context::isUsable)
          .forEach(disk -> calls.add(done -> context.replicas().call(disk, request, done)));
    }
    Gather.<Consumer<Callback<Done>>, Done>each(calls, Consumer::accept, results -> then.run());
  }
}
