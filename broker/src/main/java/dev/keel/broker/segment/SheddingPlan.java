package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.WriteLoads;
import dev.keel.protocol.segment.SegmentId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Which of its segments one broker should give away, and to whom. Every broker decides alone, so
 * each gives only its own part, and draws targets in proportion to their deficits. Choosing the
 * least loaded would send every broker's segments to the same one.
 *
 * <ul>
 *   <li>A broker far above the mean gives its excess to those below the mean.
 *   <li>Brokers far below the mean, such as newcomers, are filled by all that are above it, in
 *       proportion to their excess.
 * </ul>
 */
final class SheddingPlan {
  record Move(SegmentId segment, DiskId to) {}

  /** A move must narrow the gap between two brokers by so much that noise does not undo it. */
  private static final double MIN_GAP_IN_SEGMENT_LOADS = 1.5;

  private final Map<DiskId, Double> targets = new LinkedHashMap<>();
  private final double mean;
  private final double ownLoad;
  private final double quota;

  SheddingPlan(double ownLoad, WriteLoads loads) {
    this.ownLoad = ownLoad;
    this.mean = loads.mean();
    boolean overloaded = loads.isFarAboveMean(ownLoad);
    loads
        .byBroker()
        .forEach(
            (disk, load) -> {
              if (overloaded ? load < mean : loads.isFarBelowMean(load)) {
                targets.put(disk, (double) load);
              }
            });
    double allExcess =
        loads.byBroker().values().stream().mapToDouble(load -> Math.max(0, load - mean)).sum();
    this.quota = targets.isEmpty() ? 0 : (ownLoad - mean) * Math.min(1, deficit() / allExcess);
  }

  boolean isDue() {
    return quota > 0;
  }

  /** The busiest segments go first, so that few move. Call it once. */
  List<Move> moves(Map<SegmentId, Double> segmentLoads, RandomGenerator random) {
    List<Move> moves = new ArrayList<>();
    double given = 0;
    // A quota is often a fraction of one segment. Rounded at random, the quotas still add up.
    double rounding = random.nextDouble();
    for (var segment :
        segmentLoads.entrySet().stream()
            .sorted(Map.Entry.<SegmentId, Double>comparingByValue().reversed())
            .toList()) {
      double load = segment.getValue();
      if (given + rounding * load < quota) {
        DiskId target = drawTarget(ownLoad - given - MIN_GAP_IN_SEGMENT_LOADS * load, random);
        if (target != null) {
          moves.add(new Move(segment.getKey(), target));
          targets.merge(target, load, Double::sum);
          given += load;
        }
      }
    }
    return moves;
  }

  private double deficit() {
    return targets.values().stream().mapToDouble(load -> mean - load).sum();
  }

  /** The winner of a race of exponential times, whose rates are the deficits. */
  private @Nullable DiskId drawTarget(double highestLoad, RandomGenerator random) {
    DiskId winner = null;
    double shortest = Double.POSITIVE_INFINITY;
    for (var target : targets.entrySet()) {
      if (target.getValue() < Math.min(mean, highestLoad)) {
        double time = -StrictMath.log(1 - random.nextDouble()) / (mean - target.getValue());
        if (time < shortest) {
          shortest = time;
          winner = target.getKey();
        }
      }
    }
    return winner;
  }
}
