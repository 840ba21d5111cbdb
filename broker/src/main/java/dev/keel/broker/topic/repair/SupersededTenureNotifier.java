package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.DataRequest.CheckTenure;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Tells a broker that this vnode has admitted a later tenure of its disk than the one it gossips.
 * Such a broker started from an old copy of both its disk and its proof, and begins a new tenure
 * once it is told. Appends tell it too, but an empty segment sends none.
 */
public final class SupersededTenureNotifier {
  private static final BinaryOperator<Tenure> LATER =
      BinaryOperator.maxBy(Comparator.naturalOrder());

  private final TopicContext context;

  public SupersededTenureNotifier(TopicContext context) {
    this.context = context;
  }

  /** Late gossip does no harm, since the broker compares with the tenure that it really has. */
  public void runRound() {
    ClusterView view = context.view().get();
    latestAdmitted()
        .forEach(
            (disk, admitted) -> {
              if (admitted.isAfter(view.tenureOf(disk))
                  && !view.isUnsettled(disk)
                  && context.isUsable(disk)) {
                context.replicas().call(disk, new CheckTenure(admitted, null), Callback.ignore());
              }
            });
  }

  private Map<DiskId, Tenure> latestAdmitted() {
    Map<DiskId, Tenure> latest = new LinkedHashMap<>();
    for (Broker broker : context.map().roster()) {
      latest.put(broker.disk(), context.topics().holders().of(broker.disk()).tenure());
    }
    for (Topic topic : context.topics().all()) {
      for (ActiveRange range : topic.ranges()) {
        for (DiskId disk : range.placement().replicas()) {
          latest.merge(disk, range.placement().tenureOf(disk), LATER);
        }
      }
    }
    return latest;
  }
}
