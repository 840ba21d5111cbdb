package dev.keel.lab.checker;

import java.time.Duration;

/**
 * How long a cluster may take. They are not needed to tell whether an answer is right.
 *
 * @param failover for a produce, a commit or a delivery, in calm or from the loss of one broker
 * @param settling for any other call, and for everything from that broker's return
 * @param recovery for everything, from the end of any worse trouble
 * @param minority for the smaller side of a partition to refuse all, whatever replicas it has
 */
public record LivenessDeadlines(
    Duration failover, Duration settling, Duration recovery, Duration minority) {
  public static final LivenessDeadlines KEEL =
      new LivenessDeadlines(
          Duration.ofSeconds(2),
          Duration.ofSeconds(5),
          Duration.ofSeconds(15),
          Duration.ofSeconds(5));

  public LivenessDeadlines times(int factor) {
    return new LivenessDeadlines(
        failover.multipliedBy(factor),
        settling.multipliedBy(factor),
        recovery.multipliedBy(factor),
        minority.multipliedBy(factor));
  }
}
