package dev.keel.protocol.cluster;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The gossiped write loads of the brokers that may take more, and their mean. A load is in records
 * a second, with a large record counted once for each KiB.
 */
public record WriteLoads(Map<DiskId, Integer> byBroker, double mean) {
  /** A smaller difference from the mean is not worth a move, however small the mean is. */
  public static final int NEGLIGIBLE = 10;

  private static final double TOLERANCE = 0.25;

  public static WriteLoads in(ClusterView view) {
    Map<DiskId, Integer> loads = new LinkedHashMap<>();
    for (Broker broker : view.map().serving()) {
      BrokerLiveness seen = view.liveness().get(broker.disk());
      if (seen != null
          && view.isFit(seen.disk())
          && !seen.condition().full()
          && !seen.condition().slow()) {
        loads.put(seen.disk(), seen.condition().writeLoad());
      }
    }
    return of(loads);
  }

  public static WriteLoads of(Map<DiskId, Integer> loads) {
    return new WriteLoads(
        loads, loads.values().stream().mapToInt(load -> load).average().orElse(0));
  }

  public boolean isOverloaded(DiskId disk) {
    return isFarAboveMean(byBroker.getOrDefault(disk, 0));
  }

  public boolean isFarAboveMean(double load) {
    return load - mean > Math.max(NEGLIGIBLE, TOLERANCE * mean);
  }

  public boolean isFarBelowMean(double load) {
    return mean - load > Math.max(NEGLIGIBLE, TOLERANCE * mean);
  }
}
