package dev.keel.lab.simulation;

import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.sim.SimCluster;
import dev.keel.lab.traffic.Dice;
import dev.keel.storage.StorageSettings;
import java.time.Duration;

/**
 * The machines of a run, when nothing is wrong with them. Slow disks and networks hold open, for
 * many times longer, the windows in which something has been sent and is not yet safe.
 */
record Terrain(Duration longestFlush, Duration longestFrame, StorageSettings storage) {
  static Terrain draw(Dice dice) {
    return new Terrain(
        dice.micros(1_000, 40_000),
        dice.micros(200, 10_000),
        dice.oneIn(3) ? cramped(dice.scale(2_000, 20_000)) : StorageSettings.TINY);
  }

  /** Each disk has a pace of its own, so that some replicas always lag. */
  void impose(SimCluster cluster) {
    Dice dice = new Dice(cluster.world().random());
    cluster.world().setUsualLatency(longestFrame.dividedBy(10), longestFrame);
    for (SimBroker broker : cluster.brokers()) {
      Duration longest = longestFlush.dividedBy(dice.scale(1, 10));
      broker.machine().drive().setUsualFlush(longest.dividedBy(10), longest);
    }
  }

  /** So little memory that a burst overloads it, and some of a producer's batches are refused. */
  private static StorageSettings cramped(int overloadBytes) {
    StorageSettings tiny = StorageSettings.TINY;
    return new StorageSettings(
        tiny.journal(),
        tiny.sorted(),
        overloadBytes / 2,
        tiny.sortPeriod(),
        overloadBytes / 2,
        overloadBytes,
        tiny.headroomBytes(),
        tiny.scrubBytesPerSecond(),
        tiny.readers());
  }
}
