package dev.keel.lab.cluster.simulation.faults;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Splits the vnodes that own the traffic's topics and groups, at random and when a trigger asks.
 */
public final class RandomVnodeSplits {
  /** What a completed split gave to the child. */
  public enum Moved {
    TOPIC,
    GROUP
  }

  private static final int MAX_SPLITS = 8;
  private static final Duration MEAN_GAP = Duration.ofSeconds(4);

  private final SimCluster cluster;
  private final TrafficMix mix;
  private final RunLog runLog;
  private final RandomChoices random;
  private final ClusterAdmin admin;
  private int begun;
  private int underWay;
  private boolean ended;

  public RandomVnodeSplits(SimCluster cluster, TrafficMix mix, RunLog runLog) {
    this.cluster = cluster;
    this.mix = mix;
    this.runLog = runLog;
    this.random = new RandomChoices(cluster.world().random());
    this.admin = cluster.newClient().keel().clusterAdmin();
  }

  public void begin() {
    if (random.oneIn(2)) {
      splitNowAndThen();
    }
  }

  /** Begins no more splits, and says when all have been answered. */
  public BooleanSupplier end() {
    ended = true;
    return () -> underWay == 0;
  }

  void splitOne() {
    if (ended || begun == MAX_SPLITS) {
      return;
    }
    begun++;
    underWay++;
    String name = random.any(random.oneIn(2) ? mix.groups() : List.copyOf(mix.topics().keySet()));
    runLog.note("split the vnode of " + name);
    var unused =
        admin
            .freshView()
            .thenCompose(view -> split(view.map().ring(), name))
            .whenComplete((done, failure) -> underWay--);
  }

  private CompletableFuture<Void> split(Ring ring, String name) {
    Vnode parent = ring.at(Ring.hashOf(name));
    long middle = Ring.middleOf(parent.start(), ring.lastHashOf(parent));
    Predicate<String> moves =
        each -> ring.ownerOf(each).equals(parent.id()) && Ring.hashOf(each) >= middle;
    return admin
        .splitVnode(ring, parent.id())
        .thenRun(
            () -> {
              mix.topics().keySet().stream()
                  .filter(moves)
                  .forEach(topic -> runLog.count("vnode_splits", Moved.TOPIC, 1));
              mix.groups().stream()
                  .filter(moves)
                  .forEach(group -> runLog.count("vnode_splits", Moved.GROUP, 1));
            });
  }

  private void splitNowAndThen() {
    cluster
        .world()
        .after(
            random.gap(MEAN_GAP),
            () -> {
              splitOne();
              if (!ended) {
                splitNowAndThen();
              }
            });
  }
}
