package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.segment.Segment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AbandonedSegmentTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void anIdleSegmentWhoseWriterGaveUpStillGetsItsThirdCopy() {
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    SimBroker writer = cluster.writerOf("arrivals");
    SimBroker absent = cluster.othersThan(writer).getFirst();
    SimBroker present = cluster.othersThan(writer).getLast();
    cluster.publish("arrivals", "a1");
    absent.machine().kill();
    cluster.publish("arrivals", "a2");

    // For a moment the writer has no follower, so it gives up.
    cluster.world().breakConnections(writer.machine(), present.machine());
    cluster.runFor(Duration.ofSeconds(1));
    absent.start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.await(new RawClient(cluster).read(absent, segment, 2)).next()).isEqualTo(2);
  }
}
