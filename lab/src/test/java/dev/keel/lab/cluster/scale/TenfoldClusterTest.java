package dev.keel.lab.cluster.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.scale.ScaleCluster.Totals;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * What a broker does when idle, and what one false suspicion costs, do not grow with the cluster.
 */
class TenfoldClusterTest {
  /**
   * Two heartbeats of a member and one keep-alive ping, so that all windows have the same periodic
   * traffic.
   */
  private static final Duration WINDOW = Duration.ofSeconds(4);

  private static final int SUSPICIONS = 3;

  private record Costs(
      double idleFrames, double idleDials, long suspicionFrames, long suspicionDials) {}

  @Test
  void fourHundredBrokersPayAtMostTwiceWhatFortyDo() {
    Costs small = costsAt(40);
    Costs large = costsAt(400);
    System.out.println("At 40: " + small + ". At 400: " + large + ".");

    assertThat(small.suspicionDials()).as("the suspicions were raised").isPositive();
    assertThat(large.idleFrames()).isLessThanOrEqualTo(2 * small.idleFrames());
    assertThat(large.idleDials()).isLessThanOrEqualTo(2 * small.idleDials());
    assertThat(large.suspicionFrames()).isLessThanOrEqualTo(2 * small.suspicionFrames());
    assertThat(large.suspicionDials()).isLessThanOrEqualTo(2 * small.suspicionDials());
  }

  /** Each suspect stalls for long enough that its peers and its clients all give it up. */
  private static Costs costsAt(int brokers) {
    ScaleCluster cluster = new ScaleCluster(1, brokers);
    ScaleLoad load = new ScaleLoad(cluster, brokers, 1, 0);
    load.joinAll();
    cluster.cluster().runUntil(() -> load.unjoined() == 0);
    cluster.cluster().runFor(WINDOW.multipliedBy(2));

    Totals idle = cluster.measure(WINDOW);

    for (int i = 0; i < SUSPICIONS; i++) {
      cluster.cluster().pause(cluster.cluster().brokers().get(10 + 10 * i), Duration.ofSeconds(1));
    }
    Totals extra = cluster.measure(WINDOW).minus(idle);

    return new Costs(
        (double) idle.frames() / brokers,
        (double) idle.dials() / brokers,
        extra.frames() / SUSPICIONS,
        extra.dials() / SUSPICIONS);
  }
}
