package dev.keel.lab.benchmark.workload;

import java.util.random.RandomGenerator;

/** Picks topics and keys as the workload's skews and its moving hot spots have it. */
final class KeyChooser {
  private final Workload workload;
  private final Weights topics;
  private final Weights keys;
  private long period = -1;
  private int[] hotSet = new int[0];
  private int rotation;

  KeyChooser(Workload workload) {
    this.workload = workload;
    this.topics = Weights.zipf(workload.topics(), workload.topicSkew());
    this.keys = Weights.zipf(workload.keysPerTopic(), workload.keySkew());
  }

  int topic(Phase phase, long nanos, RandomGenerator random) {
    moveTo(nanos);
    return random.nextDouble() < phase.hotShare()
        ? hotSet[random.nextInt(hotSet.length)]
        : topics.draw(random);
  }

  /** A key, as of the time last given to {@link #topic}. */
  int key(RandomGenerator random) {
    return (int) (((long) keys.draw(random) + rotation) % workload.keysPerTopic());
  }

  private void moveTo(long nanos) {
    long now =
        workload.hotMoveS() == 0 ? 0 : nanos / Math.max(1, TimeSpan.nanos(workload.hotMoveS()));
    if (now != period) {
      period = now;
      RandomGenerator random = workload.random("hot", period);
      hotSet = random.ints(0, workload.topics()).distinct().limit(workload.hotTopics()).toArray();
      rotation = period == 0 ? 0 : random.nextInt(workload.keysPerTopic());
    }
  }
}
