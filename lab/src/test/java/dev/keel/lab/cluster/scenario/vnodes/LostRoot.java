package dev.keel.lab.cluster.scenario.vnodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.AccessTokenAdmin;
import dev.keel.common.Done;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Twelve brokers that check access tokens, with one vnode, and a choice of those that will fail: a
 * majority of the root, with its leader.
 */
final class LostRoot {
  final SimCluster cluster;
  final ClusterMap before;
  final List<SimBroker> vnodeReplicas;
  final List<SimBroker> rootReplicas;
  final List<SimBroker> doomed = new ArrayList<>();
  private Predicate<SimBroker> deniedMaps = broker -> false;

  LostRoot(long seed) {
    World world = new World(seed);
    AccessSecret bootstrap = AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, world.random());
    cluster = new SimCluster(world, 12, 12, 0, 1, StorageSettings.SMALL, bootstrap);
    cluster.runFor(ofSeconds(5));
    before = cluster.awaitStatus(status -> status.underReplicated() == 0).view().map();
    vnodeReplicas = brokersOf(before.ring().vnodes().getFirst().replicas());
    rootReplicas = brokersOf(before.root().disks());
    doomed.addAll(rootReplicas.subList(0, 3));
    assertThat(doomed).doesNotContainAnyElementsOf(vnodeReplicas);
    cluster.brokers().forEach(SimBroker::allowToStop);
    world.tap(this::holdPullsOfMaps);
  }

  /** From now until the loss, only the doomed get a new map. */
  void keepMapsAmongTheDoomed() {
    deniedMaps = broker -> !doomed.contains(broker);
  }

  /** Runs until such a frame has arrived. */
  void awaitArrival(BiPredicate<Transmission, Frame> test) {
    var arrived = new CompletableFuture<Done>();
    cluster
        .world()
        .tap(
            sent -> {
              if (!arrived.isDone() && test.test(sent, Frame.CODEC.decode(sent.frame()))) {
                sent.onArrival(() -> arrived.complete(Done.DONE));
              }
            });
    cluster.await(arrived);
  }

  void lose() {
    doomed.forEach(broker -> broker.machine().cutPower());
    deniedMaps = broker -> false;
    cluster.runFor(ofSeconds(8));
  }

  RootRecoveryPlan recover() {
    return cluster.await(cluster.admin().recoverRoot(true));
  }

  /** Waits until nothing lacks a replica or is on the move, and the root has all five. */
  ClusterMap awaitHealth() {
    return cluster
        .awaitStatus(
            status ->
                status.underReplicated() == 0
                    && status.view().map().root().disks().size() == 5
                    && status.view().map().ring().pendingChildren().isEmpty()
                    && status.view().map().replicaSets().values().stream()
                        .allMatch(set -> set.move() == null))
        .view()
        .map();
  }

  ClusterMap map() {
    return cluster.await(cluster.admin().freshView()).map();
  }

  List<SimBroker> survivors() {
    return cluster.brokers().stream().filter(broker -> !doomed.contains(broker)).toList();
  }

  List<SimBroker> stopped() {
    return cluster.brokers().stream().filter(broker -> broker.whyStopped().isPresent()).toList();
  }

  AccessTokenAdmin tokens() {
    return cluster.client().accessTokens(cluster.world().random());
  }

  String createToken(String name) {
    return cluster.await(
        tokens().create(name, List.of(AccessRule.cluster(Right.DESCRIBE)), AccessPolicy.NO_QUOTA));
  }

  /** The running brokers that let this token in. */
  List<SimBroker> accepting(String secret) {
    return cluster.brokers().stream()
        .filter(broker -> broker.machine().isRunning())
        .filter(
            broker -> {
              var view =
                  cluster.newClient(List.of(broker.address()), secret).keel().clusterAdmin().view();
              cluster.runUntil(view::isDone);
              return !view.isCompletedExceptionally();
            })
        .toList();
  }

  static boolean isTo(SimBroker broker, Transmission sent) {
    return sent.to().equals(broker.machine().name());
  }

  private void holdPullsOfMaps(Transmission sent) {
    if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
        && call.request() instanceof ClusterRequest.PullMap
        && cluster.brokers().stream()
            .filter(deniedMaps)
            .anyMatch(broker -> sent.from().equals(broker.machine().name()))) {
      sent.hold(ofSeconds(5));
    }
  }

  private List<SimBroker> brokersOf(List<DiskId> disks) {
    return disks.stream().map(cluster::withDisk).toList();
  }
}
