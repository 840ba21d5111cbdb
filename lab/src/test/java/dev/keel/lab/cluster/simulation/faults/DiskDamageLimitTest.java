package dev.keel.lab.cluster.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.cluster.traffic.RecordContents;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskDamageLimitTest {
  private static final Duration DELAY = Duration.ofMillis(300);

  private final SimCluster cluster = new SimCluster(3, 3, StorageSettings.DEFAULT);
  private final World world = cluster.world();
  private final FaultContext context = context();
  private final DiskDamageLimit limit = new DiskDamageLimit(context);
  private final SimRoster roster =
      new SimRoster(context, new SimCrashFaults(context), new SimNetworkFaults(context), limit);
  private boolean registering;

  @Test
  void aBrokerThatJoinsAfterItWasDestroyedIsALostDisk() {
    world.tap(
        sent -> {
          if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
              && call.request() instanceof ClusterRequest.Register) {
            sent.onArrival(() -> registering = true);
          }
        });
    SimBroker newcomer = cluster.addBroker();
    cluster.brokers().forEach(broker -> broker.machine().drive().slowFlushesBy(DELAY));
    cluster.runUntil(() -> registering);

    roster.retire(newcomer, () -> {});
    cluster.runUntil(limit::isRepaired);
    cluster.runUntil(() -> cluster.brokers().getFirst().countsOn(newcomer));

    assertThat(limit.isRepaired()).isFalse();
    cluster.runUntil(limit::isRepaired);
  }

  private FaultContext context() {
    var recorder = new HistoryRecorder(() -> world.now().toNanos());
    var mix =
        new TrafficMix(
            new LinkedHashMap<>(Map.of("arrivals", TopicSettings.DEFAULT)),
            new RecordContents(2, 10, 3),
            List.of("billing"),
            DELAY,
            DELAY,
            1,
            false);
    var runLog = new RunLog(line -> {});
    return new FaultContext(
        cluster,
        new ArrayList<>(cluster.brokers()),
        new ClientHosts(cluster, recorder, mix),
        new RandomChoices(world.random()),
        new ActiveFaults(world, () -> DELAY, recorder.faults(), runLog),
        new MessageObserver(world),
        recorder.faults(),
        runLog);
  }
}
