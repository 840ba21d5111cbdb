package dev.keel.lab.cluster.scenario.vnodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.lab.cluster.simulation.faults.VnodeSplitStep;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.raft.core.RaftRpc;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Without the root's majority the cluster's map cannot change, and all else goes on. The root's
 * replicas that fail are no vnode's, and write no segment that is in use.
 */
class RootLossTest {
  private static final Duration LONGEST_STALL = Duration.ofSeconds(2);

  private final SimCluster cluster = new SimCluster(new World(1), 9, 1, StorageSettings.DEFAULT);
  private final ClusterMap map = cluster.await(cluster.admin().view()).map();
  private final List<DiskId> vnodeReplicas = map.ring().vnodes().getFirst().replicas();
  private final List<SimBroker> rootMajority =
      map.root().disks().stream()
          .filter(disk -> !vnodeReplicas.contains(disk))
          .limit(3)
          .map(cluster::withDisk)
          .toList();

  @Test
  void runningClientsGoOnAndSoDoesAFailover() {
    String topic = topicThatAvoidsRootMajority();
    var billed = new BillingMember.BilledRecords();
    new BillingMember(cluster, "billing", List.of(topic), billed);
    KeyedLoad feeds = KeyedLoad.trickle(cluster, topic);

    loseRootMajority();
    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(2));
    cluster.coordinatorOf("billing").machine().cutPower();
    cluster.runFor(Duration.ofSeconds(3));

    feeds.stop();
    cluster.runUntil(() -> billed.billed.size() == feeds.total());
    billed.assertBalanced(cluster.read(topic, Start.EARLIEST).records());
    assertThat(feeds.longestWait()).isLessThan(LONGEST_STALL);
  }

  @Test
  void newClientsMakeTopicsAndGroupsThatOutliveARestartOfEveryBroker() {
    loseRootMajority();
    cluster.runFor(Duration.ofSeconds(5));
    ManyStreamsLoad load = startLoad();
    assertThat(load.takeLongestWait()).isLessThan(LONGEST_STALL);

    List<SimBroker> survivors =
        cluster.brokers().stream().filter(broker -> !rootMajority.contains(broker)).toList();
    survivors.forEach(broker -> broker.machine().cutPower());
    survivors.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(5));

    load.finish();
    assertThat(cluster.await(cluster.newClient().keel().admin().listGroups()))
        .hasSameSizeAs(load.groups());
  }

  @Test
  void aReadinessProbeDoesNotWaitForTheRoot() {
    loseRootMajority();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.withDisk(vnodeReplicas.getFirst()).whyNotReady()).isEmpty();
  }

  @Test
  void changesToTheClusterWaitForTheRoot() {
    loseRootMajority();
    cluster.addBroker();

    assertThat(cluster.awaitFailure(cluster.admin().splitAllVnodes()).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    ClusterStatus status = cluster.awaitStatus(ClusterStatus::isServing);
    assertThat(status.root()).isNull();
    assertThat(status.view().map().epoch()).isEqualTo(map.epoch());

    rootMajority.forEach(SimBroker::start);
    cluster.awaitStatus(now -> now.view().map().roster().size() == 10);
    assertThat(cluster.await(cluster.admin().splitAllVnodes())).isEqualTo(2);
  }

  @Test
  void aSplitThatWasOrderedServesWithoutTheRoot() {
    var split = splitUntilRootIsLost();

    startLoad().finish();
    ClusterStatus status = cluster.awaitStatus(ClusterStatus::isServing);
    assertThat(status.view().map().ring().pendingChildren()).hasSize(1);
    assertThat(status.vnodes()).hasSize(2).allMatch(vnode -> vnode.groups() > 0);

    rootMajority.forEach(SimBroker::start);
    assertThat(cluster.await(split)).isEqualTo(2);
  }

  /**
   * The split stays pending, so the replica may start the child only from the parent's snapshot.
   */
  @Test
  void aReplicaThatSkipsTheSplitByASnapshotStillStartsTheChild() {
    String topic = topicThatAvoidsRootMajority();
    SimBroker absent = cluster.withDisk(vnodeReplicas.getLast());
    SimBroker leader = cluster.withDisk(vnodeReplicas.getFirst());
    absent.machine().kill();
    var unused = splitUntilRootIsLost();
    commitUntilParentHasASnapshot(topic);
    var installed = new CompletableFuture<Done>();
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame())
                      instanceof Notice.Raft(var group, var message, var era)
                  && group.equals(map.ring().vnodes().getFirst().id())
                  && RaftEnvelope.CODEC.decode(message).message()
                      instanceof RaftRpc.InstallSnapshot) {
                installed.complete(Done.DONE);
              }
            });

    absent.start();
    cluster.await(installed);
    cluster.runFor(Duration.ofSeconds(2));
    leader.machine().kill();

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).vnodes()).hasSize(2);
    assertThat(cluster.readValues(topic, Start.EARLIEST)).isEmpty();
  }

  /** Each alteration is one entry of the parent's Raft log, which keeps fewer than these. */
  private void commitUntilParentHasASnapshot(String topic) {
    for (int i = 0; i < 2_200; i++) {
      cluster.await(cluster.admin().alterTopic(topic, settings -> settings));
    }
  }

  private CompletableFuture<Integer> splitUntilRootIsLost() {
    var detector = new VnodeSplitStep.Detector();
    var proposed = new CompletableFuture<VnodeSplitStep>();
    cluster
        .world()
        .tap(
            sent ->
                detector
                    .stepOf(Frame.CODEC.decode(sent.frame()))
                    .filter(VnodeSplitStep.PROPOSED::equals)
                    .ifPresent(proposed::complete));
    var split = cluster.admin().splitAllVnodes();
    cluster.await(proposed);

    loseRootMajority();
    cluster.runFor(Duration.ofSeconds(5));

    return split;
  }

  private void loseRootMajority() {
    assertThat(rootMajority).hasSize(3);
    rootMajority.forEach(broker -> broker.machine().cutPower());
  }

  private ManyStreamsLoad startLoad() {
    ManyStreamsLoad load = new ManyStreamsLoad(cluster, 6);
    load.sendAt(5);
    cluster.runFor(Duration.ofSeconds(3));
    return load;
  }

  /** Its name is in the half of the arc that a split leaves to the parent. */
  private String topicThatAvoidsRootMajority() {
    return IntStream.range(0, 100)
        .mapToObj(i -> "arrivals-" + i)
        .filter(name -> Ring.hashOf(name) < 0)
        .map(cluster::createTopic)
        .filter(
            topic ->
                topic.ranges().getFirst().placement().replicas().stream()
                    .map(cluster::withDisk)
                    .noneMatch(rootMajority::contains))
        .findFirst()
        .orElseThrow()
        .name()
        .value();
  }
}
