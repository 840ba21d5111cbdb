package dev.keel.lab.cluster.scenario.recovery;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster in which one vnode, that of {@link #TOPIC}, is going to lose its majority. */
public final class DoomedVnode {
  static final String TOPIC = "arrivals";

  public final SimCluster cluster;
  final VnodeId id;
  final SimBroker survivor;
  final List<SimBroker> doomed;
  private final Ring ring;

  /** The seed also chooses the survivor, which is the leader if it is a multiple of three. */
  public DoomedVnode(int seed) {
    this(seed, 8);
  }

  DoomedVnode(int seed, int brokers) {
    cluster = new SimCluster(new World(seed), brokers, 4, StorageSettings.TINY);
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    ring = map.ring();
    id = ring.ownerOf(TOPIC);
    List<SimBroker> replicas = map.replicasOf(id).stream().map(cluster::withDisk).toList();
    survivor = replicas.get(seed % 3);
    doomed = replicas.stream().filter(replica -> !replica.equals(survivor)).toList();
  }

  /** A name of this vnode. */
  String inside(String stem) {
    return name(stem, name -> ring.ownerOf(name).equals(id));
  }

  /** A name of a vnode that keeps its majority. */
  String outside(String stem) {
    List<DiskId> two =
        ring.find(id).orElseThrow().replicas().stream()
            .filter(disk -> doomed.contains(cluster.withDisk(disk)))
            .toList();
    return name(stem, name -> !ring.at(Ring.hashOf(name)).replicas().containsAll(two));
  }

  static String name(String stem, Predicate<String> test) {
    return IntStream.range(0, 1000)
        .mapToObj(i -> stem + "-" + i)
        .filter(test)
        .findFirst()
        .orElseThrow();
  }

  /** From now on the survivor's log lacks all that the other two commit. */
  public void leaveSurvivorBehind() {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.world().partition(List.of(survivor.machine()), machinesOf(doomed));
    cluster.runFor(Duration.ofSeconds(2));
  }

  public void loseMajority() {
    lose(doomed);
  }

  void loseAll() {
    lose(replicas());
  }

  List<SimBroker> replicas() {
    return Stream.concat(doomed.stream(), Stream.of(survivor)).toList();
  }

  void lose(List<SimBroker> brokers) {
    brokers.forEach(broker -> broker.machine().cutPower());
    cluster.world().heal();
    awaitLost(brokers);
  }

  /** They go on running, and clients still reach them. */
  void cutOff(List<SimBroker> brokers) {
    List<SimBroker> rest =
        cluster.brokers().stream().filter(each -> !brokers.contains(each)).toList();
    cluster.world().partition(machinesOf(brokers), machinesOf(rest));
    awaitLost(brokers);
  }

  void awaitLost(List<SimBroker> brokers) {
    List<BrokerId> names = brokers.stream().map(SimBroker::id).toList();
    cluster.awaitAnswer(
        cluster.admin()::freshView,
        view -> view.map().serving().stream().noneMatch(broker -> names.contains(broker.id())));
  }

  VnodeRecoveries recoveries() {
    cluster.acceptPossibleGaps();
    return cluster.admin().vnodeRecoveries();
  }

  CompletableFuture<List<VnodeStatus>> beginRecovery() {
    return recoveries().carryOut(cluster.await(recoveries().plan(id)));
  }

  /** As an operator would, for each vnode that needs it. */
  public void recover() {
    while (true) {
      ClusterMap map = cluster.await(cluster.admin().freshView()).map();
      Optional<Vnode> lost =
          map.ring().vnodes().stream()
              .filter(vnode -> vnode.replicas().stream().filter(map::isServing).count() < 2)
              .findFirst();
      if (lost.isEmpty()) {
        return;
      }
      cluster.await(recoveries().carryOut(cluster.await(recoveries().plan(lost.get().id()))));
      cluster.runFor(Duration.ofSeconds(2));
    }
  }

  ClusterStatus awaitRepair() {
    return cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  /** Gives the segment that has ended. */
  Segment roll(String topic) {
    Segment segment = cluster.describe(topic).ranges().getFirst();
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(
                cluster.leaderFor(topic),
                new TopicRequest.Roll(new TopicName(topic), segment.id())));
    return segment;
  }

  /** Gives the replicas of the first segment that passes the test. */
  List<SimBroker> rollUntil(String topic, Predicate<List<SimBroker>> test) {
    return tryToRollUntil(topic, test)
        .orElseThrow(() -> new AssertionError("No segment was placed as the test needs."));
  }

  Optional<List<SimBroker>> tryToRollUntil(String topic, Predicate<List<SimBroker>> test) {
    for (int rolls = 0; rolls < 100; rolls++) {
      roll(topic);
      List<SimBroker> replicas =
          cluster.describe(topic).ranges().getFirst().placement().replicas().stream()
              .map(cluster::withDisk)
              .toList();
      if (test.test(replicas)) {
        return Optional.of(replicas);
      }
    }
    return Optional.empty();
  }

  /** Publishes, and lets the third copy catch up. */
  void publish(String topic, String... values) {
    cluster.publish(topic, values);
    cluster.runFor(Duration.ofMillis(200));
  }

  static List<Machine> machinesOf(List<SimBroker> brokers) {
    return brokers.stream().map(SimBroker::machine).toList();
  }
}
