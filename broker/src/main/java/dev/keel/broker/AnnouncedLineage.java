package dev.keel.broker;

import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterMap;
import org.jspecify.annotations.Nullable;

/**
 * What one loop tells its callers of the cluster. Until the broker serves, that is only the id: a
 * directory that was declared restored by mistake must draw no client away, and stop no broker.
 */
final class AnnouncedLineage {
  private @Nullable ClusterLineage current;

  AnnouncedLineage(@Nullable ClusterMap saved) {
    current = saved == null ? null : saved.lineage().withoutForks();
  }

  void serveWith(ClusterMap map) {
    current = map.lineage();
  }

  @Nullable ClusterLineage current() {
    return current;
  }
}
