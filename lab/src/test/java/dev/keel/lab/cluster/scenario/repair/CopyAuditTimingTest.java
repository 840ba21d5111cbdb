package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.VnodeRequest.FindNeededCopies;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An audit of all copies asks every vnode, so a large cluster must not begin them all at once. */
class CopyAuditTimingTest {
  private final SimCluster cluster = new SimCluster(new World(1), 3, 80, StorageSettings.SMALL);

  @Test
  void newBrokersAuditNothingAndThoseThatRestartTogetherAuditApart() {
    Map<String, Long> firstAuditSecond = new HashMap<>();
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof FindNeededCopies) {
                firstAuditSecond.putIfAbsent(sent.from(), cluster.world().now().toSeconds());
              }
            });
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(27));
    assertThat(firstAuditSecond).isEmpty();

    cluster.brokers().forEach(SimBroker::restart);
    cluster.runUntil(() -> firstAuditSecond.size() == 3);

    assertThat(
            Collections.max(firstAuditSecond.values()) - Collections.min(firstAuditSecond.values()))
        .isGreaterThan(1);
  }
}
