package dev.keel.lab.cluster.scenario.disks;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;

/** Three brokers. One is restored while the only one that can tell is down. */
public final class LateRollback {
  static final String TOPIC = "arrivals";
  static final Duration WHILE = Duration.ofSeconds(3);

  final SimCluster cluster;
  final SimBroker witness;
  final SimBroker restored;
  final SimBroker bystander;

  /** With one vnode, whose leader is the witness. */
  LateRollback(int seed) {
    this(new SimCluster(new World(seed), 3, 1, StorageSettings.TINY));
  }

  private LateRollback(SimCluster cluster) {
    this(cluster, cluster.leaderFor(TOPIC));
  }

  public LateRollback(SimCluster cluster, SimBroker witness) {
    this.cluster = cluster;
    this.witness = witness;
    restored = cluster.othersThan(witness).getFirst();
    bystander = cluster.othersThan(witness).getLast();
  }

  /** Afterwards only the witness knows of the first history. It is down, and the others wait. */
  public void takeBack(Runnable firstHistory) {
    restoreAfter(firstHistory, false);
    cluster.runFor(WHILE);
  }

  /** The same, and then an operator ends the wait, and so loses the first history. */
  public void lose(Runnable firstHistory) {
    takeBack(firstHistory);
    cluster.giveUp(witness);
    cluster.awaitStatus(ClusterStatus::isServing);
  }

  /** The machine goes back with its memory, so it has its continuity proof, and nobody waits. */
  public void rewindWithMemory(Runnable firstHistory) {
    restoreAfter(firstHistory, true);
  }

  private void restoreAfter(Runnable firstHistory, boolean withMemory) {
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    var memory = restored.machine().runDirectory().copy();
    firstHistory.run();
    witness.machine().kill();
    restored.machine().drive().restore(backup);
    if (withMemory) {
      restored.machine().runDirectory().replaceAll(memory);
    }
    restored.start();
    bystander.start();
  }

  /** The witness returns after the second history, and has time to audit its copies. */
  void loseAndCatch(Runnable firstHistory, Runnable secondHistory) {
    lose(firstHistory);
    secondHistory.run();
    witness.start();
    cluster.runFor(Duration.ofMinutes(1));
  }

  void awaitRepair() {
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  OrphanedTail awaitTail() {
    return cluster
        .awaitStatus(status -> !status.orphanedTails().isEmpty())
        .orphanedTails()
        .getFirst();
  }

  List<String> recordsOf(OrphanedTail tail) {
    return SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from())));
  }

  /** Waits for a vnode to lose its majority, and recovers it. */
  void recover() {
    ClusterStatus status =
        cluster.awaitStatus(each -> !each.view().vnodesWithoutMajority().isEmpty());
    recover(status.view().vnodesWithoutMajority().getFirst());
  }

  void recover(VnodeId vnode) {
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
  }

  /** Those of the vnode that has this name. */
  List<SimBroker> replicasFor(String name) {
    ClusterMap map = map();
    return map.replicasOf(map.ring().ownerOf(name)).stream().map(cluster::withDisk).toList();
  }

  ClusterMap map() {
    return cluster.await(cluster.admin().freshView()).map();
  }

  void roll(String topic) {
    var segment = cluster.describe(topic).ranges().getFirst().id();
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(cluster.leaderFor(topic), new TopicRequest.Roll(new TopicName(topic), segment)));
  }
}
