package dev.keel.lab.cluster.simulation;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.storage.StorageSettings;
import java.time.Duration;

/**
 * The disk, network and memory characteristics of a run when no fault is in force. Slow disks and
 * networks hold open, for many times longer, the windows in which something has been sent and is
 * not yet safe.
 */
record HardwareProfile(Duration longestFlush, Duration longestFrame, StorageSettings storage) {
  static HardwareProfile draw(RandomChoices random) {
    return new HardwareProfile(
        random.micros(1_000, 40_000), random.micros(200, 10_000), drawStorage(random));
  }

  private static StorageSettings drawStorage(RandomChoices random) {
    if (random.oneIn(10)) {
      return StorageSettings.SMALL;
    }
    return withEarlyAging(
        random,
        random.oneIn(3) ? withLittleMemory(random.scale(2_000, 20_000)) : StorageSettings.TINY);
  }

  /** Within one run, files grow old, quiet segments have gaps, and copies go to catalog files. */
  private static StorageSettings withEarlyAging(RandomChoices random, StorageSettings storage) {
    int youngFiles = random.oneIn(2) ? 0 : random.scale(1, 48);
    return storage.withSorted(
        storage.sorted().withAging(youngFiles, random.scale(2_000, 128_000), random.from(1, 4)));
  }

  /** Each disk has a pace of its own, so that some replicas always lag. */
  void impose(SimCluster cluster) {
    RandomChoices random = new RandomChoices(cluster.world().random());
    cluster.world().setUsualLatency(longestFrame.dividedBy(10), longestFrame);
    for (SimBroker broker : cluster.brokers()) {
      Duration longest = longestFlush.dividedBy(random.scale(1, 10));
      broker.machine().drive().setUsualFlush(longest.dividedBy(10), longest);
    }
  }

  /** So little memory that a burst overloads it, and some of a producer's batches are refused. */
  private static StorageSettings withLittleMemory(int overloadBytes) {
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
