package dev.keel.lab.cluster.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Records in a history when a broker that started with no continuity proof may be unadmitted: from
 * its new tenure until a status that knows of that tenure counts nothing as under-replicated. Any
 * thread may use it.
 */
public final class AdmissionLog {
  private final ClusterAdmin admin;
  private final FaultLog log;
  private final Map<DiskId, Tenure> tenures = new HashMap<>();
  private final Map<DiskId, FaultLog.Entry> unadmitted = new LinkedHashMap<>();
  private boolean asking;

  public AdmissionLog(ClusterAdmin admin, FaultLog log) {
    this.admin = admin;
    this.log = log;
  }

  public synchronized void noteTenure(Broker broker, Tenure tenure) {
    if (!tenure.equals(tenures.getOrDefault(broker.disk(), Tenure.FIRST))) {
      tenures.put(broker.disk(), tenure);
      unadmitted.computeIfAbsent(broker.disk(), disk -> log.unadmitted(broker.id().value()));
    }
  }

  /** Call it often. It asks for the status only while somebody may be unadmitted. */
  public synchronized void poll() {
    if (!asking && !unadmitted.isEmpty()) {
      asking = true;
      var unused = admin.clusterStatus().thenAccept(this::hear).whenComplete((ok, e) -> asked());
    }
  }

  private synchronized void asked() {
    asking = false;
  }

  private synchronized void hear(ClusterStatus status) {
    if (!status.isServing() || status.underReplicated() > 0) {
      return;
    }
    ClusterView view = status.view();
    for (DiskId disk : List.copyOf(unadmitted.keySet())) {
      if (!view.map().isServing(disk) || view.tenureOf(disk).equals(tenures.get(disk))) {
        requireNonNull(unadmitted.remove(disk)).end();
      }
    }
  }
}
