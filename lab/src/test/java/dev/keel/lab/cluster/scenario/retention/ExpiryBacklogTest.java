package dev.keel.lab.cluster.scenario.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A retention that is set late expires a long history without a backlog of deletions as long. */
class ExpiryBacklogTest {
  private static final int SEGMENTS = 1_600;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private int deletionsSent;

  @Test
  void expiryWaitsForTheReplicasWhenEachSegmentNeedsADeletionOfItsOwn() {
    // The idle range keeps a low segment number, so no deletion can cover all lower numbers.
    cluster.createTopic(
        "arrivals",
        TopicSettings.DEFAULT
            .withMinRanges(2)
            .withSegments(1_024, TopicSettings.DEFAULT.segmentMillis()));
    while (sealedSegments() < SEGMENTS) {
      cluster.publish("arrivals", "a".repeat(2_000));
    }
    cluster
        .world()
        .tap(
            sent ->
                deletionsSent +=
                    Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                            && call.request() instanceof DataRequest.DeleteCopy
                        ? 1
                        : 0);

    cluster.await(
        cluster
            .admin()
            .alterTopic(
                "arrivals", settings -> settings.withRetention(TopicSettings.UNLIMITED, 4_096)));

    Duration deadline = cluster.world().now().plusMinutes(1);
    long left;
    do {
      left = sealedSegments();
      assertThat(SEGMENTS - left - deletionsSent / 3)
          .isLessThanOrEqualTo(2 * TopicCommand.MAX_SEGMENTS);
      assertThat(cluster.world().now()).isLessThan(deadline);
      cluster.runFor(Duration.ofMillis(10));
    } while (left > 3);
    cluster.runUntil(() -> deletionsSent >= 3 * (SEGMENTS - 3));
  }

  private long sealedSegments() {
    return cluster.describe("arrivals").sealedSegments();
  }
}
