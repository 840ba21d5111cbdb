package dev.keel.lab.cluster.simulation;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.Transmission;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loses a whole zone for good while Raft replicas move, in a cluster that promises to outlive that.
 * The other zones must serve, and empty brokers in its place must make everything whole.
 */
final class ZoneLoss {
  enum During {
    GROWTH,
    GROWTH_AND_DRAIN,
    /** Of five brokers, this takes the root to three. */
    DRAIN
  }

  private static final String TOPIC = "zone-loss";
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private final SimCluster cluster;
  private final RunLog runLog;
  private final RandomChoices random;
  private int changesToGo;

  ZoneLoss(SimCluster cluster, RunLog runLog) {
    this.cluster = cluster;
    this.runLog = runLog;
    this.random = new RandomChoices(cluster.world().random());
  }

  /** Says whether it lost a zone. */
  boolean play() {
    if (!outlivesAnyZone(cluster.awaitStatus(ClusterStatus::isServing).view().map())) {
      return false;
    }
    List<SimBroker> brokers =
        awaitWhole().serving().stream().map(broker -> cluster.withDisk(broker.disk())).toList();
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    SimBroker moved = random.any(brokers);
    During during =
        inZone(moved.zone(), brokers).size() > 1 && random.oneIn(2)
            ? During.DRAIN
            : random.any(List.of(During.GROWTH, During.GROWTH_AND_DRAIN));
    List<SimBroker> newcomers = setOffMoves(during, moved, brokers);

    awaitChangesOfMembers(random.scale(1, 30));
    Zone zone = (random.oneIn(2) ? moved : random.any(brokers)).zone();
    List<SimBroker> lost =
        inZone(zone, Stream.concat(brokers.stream(), newcomers.stream()).toList());
    runLog.note("lose " + lost + " for good, during a " + during);
    runLog.count("zone_losses", during, 1);
    lost.forEach(broker -> broker.machine().cutPower());

    cluster.awaitStatus(status -> status.isServing() && status.root() != null);
    cluster.publish(TOPIC, "a2");
    cluster.keepASeedAmong(brokers.stream().filter(broker -> !lost.contains(broker)).toList());
    lost.forEach(broker -> cluster.addBroker(zone));
    awaitWhole();
    List<String> values = cluster.readValues(TOPIC, Start.EARLIEST);
    if (!values.equals(List.of("a1", "a2"))) {
      throw new AssertionError("After the loss of " + zone + ", " + TOPIC + " has " + values + ".");
    }
    return true;
  }

  private static List<SimBroker> inZone(@Nullable Zone zone, List<SimBroker> brokers) {
    return brokers.stream().filter(broker -> Objects.equals(broker.zone(), zone)).toList();
  }

  /** Gives the newcomers. Every zone grows, so that none comes to have over half. */
  private List<SimBroker> setOffMoves(During during, SimBroker drained, List<SimBroker> brokers) {
    List<SimBroker> newcomers =
        during == During.DRAIN
            ? List.of()
            : brokers.stream().map(SimBroker::zone).distinct().map(cluster::addBroker).toList();
    if (during != During.GROWTH) {
      List<String> awaited = newcomers.stream().map(SimBroker::toString).toList();
      cluster.awaitStatus(
          status ->
              status.view().map().roster().stream()
                  .map(broker -> broker.id().value())
                  .toList()
                  .containsAll(awaited));
      cluster.await(cluster.admin().drains().drain(drained.toString()));
    }
    return newcomers;
  }

  private void awaitChangesOfMembers(int count) {
    changesToGo = count;
    cluster.world().tap(sent -> changesToGo -= changesToGo > 0 && changesMembers(sent) ? 1 : 0);
    Duration deadline = cluster.world().now().plus(LONGEST_WAIT);
    cluster.runUntil(() -> changesToGo == 0 || cluster.world().now().compareTo(deadline) > 0);
    changesToGo = 0;
    cluster.runFor(random.micros(1, 10_000));
  }

  private static boolean changesMembers(Transmission sent) {
    return Frame.CODEC.decode(sent.frame()) instanceof Notice.Raft raft
        && RaftEnvelope.CODEC.decode(raft.message()).message()
            instanceof RaftRpc.AppendEntries append
        && append.entries().stream()
            .anyMatch(entry -> entry.payload() instanceof RaftEntryPayload.MembershipChange);
  }

  private ClusterMap awaitWhole() {
    return cluster
        .awaitStatus(status -> status.isServing() && status.underReplicated() == 0)
        .view()
        .map();
  }

  /** A zone with half of the brokers may have more while the newcomers join one by one. */
  private static boolean outlivesAnyZone(ClusterMap map) {
    List<Broker> roster = map.serving();
    return roster.stream().allMatch(broker -> broker.zone() != null)
        && new ZoneRule(roster).zoneCount() >= ZoneRule.REPLICAS
        && roster.stream()
            .collect(Collectors.groupingBy(Broker::zone, Collectors.counting()))
            .values()
            .stream()
            .allMatch(inZone -> 2 * inZone < roster.size());
  }
}
