package dev.keel.gateway.json;

import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.topic.OrphanedTail;
import org.jspecify.annotations.Nullable;

/**
 * Records beyond a sealed end that may have been acknowledged, and the broker that keeps them,
 * unless its disk is lost.
 */
public record OrphanedTailJson(String name, String topic, long records, @Nullable String broker) {
  public static OrphanedTailJson of(OrphanedTail tail, ClusterView view) {
    return new OrphanedTailJson(
        tail.name(),
        tail.topic().value(),
        tail.records(),
        view.nameOf(tail.holder()).map(BrokerId::value).orElse(null));
  }
}
