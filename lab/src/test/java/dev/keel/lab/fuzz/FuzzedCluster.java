package dev.keel.lab.fuzz;

import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;

/**
 * A simulated cluster with a topic, and a well-behaved client that keeps reading. An exception on
 * any loop, which would stop a real process, leaves {@link SimCluster#runFor}.
 */
public final class FuzzedCluster {
  public static final String TOPIC = "arrivals";
  public static final String GROUP = "billing";

  /** Starting a cluster costs as much as hundreds of requests, so inputs share one. */
  private static final int INPUTS_PER_CLUSTER = 50;

  private final SimCluster cluster;
  private int inputs;

  public FuzzedCluster() {
    this(false);
  }

  FuzzedCluster(boolean withTokens) {
    cluster = withTokens ? SimCluster.withAccessTokens(1, 3) : new SimCluster(1);
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1", "b1", "c1", "d1");
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    cluster.publish(TOPIC, "a2", "b2", "c2", "d2");
    keepReading(cluster.await(cluster.client().read(TOPIC, Start.EARLIEST)));
  }

  public SimCluster cluster() {
    return cluster;
  }

  /** Whether few inputs are left, so that a request may destroy what others need. */
  public boolean isNearlyUsedUp() {
    return inputs > INPUTS_PER_CLUSTER * 4 / 5;
  }

  /** Counts an input, and says whether the next should get a new cluster. */
  public boolean isUsedUp() {
    return ++inputs > INPUTS_PER_CLUSTER;
  }

  private static void keepReading(Reader reader) {
    var unused = reader.poll(100, Duration.ofSeconds(5)).thenRun(() -> keepReading(reader));
  }
}
