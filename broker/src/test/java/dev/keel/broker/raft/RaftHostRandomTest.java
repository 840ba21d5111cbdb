package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.StorageSettings;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults under constant use. {@link RaftHistory} and {@link ReplicaProbe} judge every step.
 */
class RaftHostRandomTest {
  private static final int FAULTS = 40;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("raft.host.seeds", 40));
  }

  static LongStream fewerSeeds() {
    return LongStream.range(0, Long.getLong("raft.host.seeds", 15));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHoldsAndLeadersReturnHome(long seed) {
    RaftCluster cluster = runWithFaults(seed);

    heal(cluster);

    for (VnodeId group : cluster.groups) {
      cluster.commit(group, 1, 0);
      cluster.converge(group);
    }
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void everyPromiseHoldsWhileReplicasMove(long seed) {
    RaftCluster cluster = new RaftCluster(seed, 3, 2, StorageSettings.TINY);
    cluster.addNode();
    cluster.addNode();
    RandomController root = new RandomController(cluster.startAll());
    runWithFaults(cluster, root::act);
    endFaults(cluster);
    root.finish();
    heal(cluster);

    for (VnodeId group : cluster.groups) {
      cluster.commit(group, 1, 0);
      cluster.converge(group);
      assertThat(cluster.hasAllVoters(group)).isTrue();
    }
    for (RaftMachine node : cluster.nodes) {
      assertThat(node.raftLogsOnDisk())
          .allMatch(group -> cluster.replicaSet(group).disks().contains(node.disk()));
    }
  }

  @Test
  void aSeedAlwaysGivesTheSameTrace() {
    assertThat(runWithFaults(1).world.traceHash())
        .isEqualTo(runWithFaults(1).world.traceHash())
        .isNotEqualTo(runWithFaults(3).world.traceHash());
  }

  private static RaftCluster runWithFaults(long seed) {
    RaftCluster cluster =
        new RaftCluster(seed, seed % 4 == 0 ? 5 : 3, 3, StorageSettings.TINY).startAll();
    return runWithFaults(cluster, () -> {});
  }

  private static RaftCluster runWithFaults(RaftCluster cluster, Runnable atEachStep) {
    RandomGenerator random = cluster.world.random();
    for (int fault = 0; fault < FAULTS; fault++) {
      injectFault(cluster, random);
      for (int step = random.nextInt(random.nextInt(10) == 0 ? 800 : 100); step > 0; step--) {
        use(cluster, random);
        atEachStep.run();
        cluster.world.runFor(ofMillis(random.nextInt(12)));
      }
    }
    return cluster;
  }

  private static void use(RaftCluster cluster, RandomGenerator random) {
    VnodeId group = pick(cluster.groups, random);
    for (RaftMachine node : cluster.nodes) {
      if (node.leads(group)) {
        if (random.nextBoolean()) {
          node.replica(group).confirm();
        } else {
          node.replica(group).proposeOfSize(random.nextInt(20) == 0 ? 200_000 : 10);
        }
      }
    }
  }

  private static void injectFault(RaftCluster cluster, RandomGenerator random) {
    RaftMachine node = pick(cluster.nodes, random);
    RaftMachine other = pick(cluster.others(node), random);
    FaultyRaftTransport transport = cluster.transport;
    switch (random.nextInt(16)) {
      case 0 -> cluster.kill(node);
      case 1 -> node.machine().cutPower();
      case 2 -> {
        cluster.nodes.forEach(each -> each.machine().cutPower());
        reviveAll(cluster);
      }
      case 3 -> node.machine().pause();
      case 4 -> transport.isolate(node);
      case 5 ->
          transport.hold(
              packet -> packet.from().equals(node.disk()) && packet.to().equals(other.disk()));
      case 6 -> transport.setTrouble(random.nextInt(30));
      case 7 -> other.tell(raft -> raft.suspect(node.disk()));
      case 8 -> cluster.others(node).forEach(peer -> peer.tell(raft -> raft.suspect(node.disk())));
      case 9 -> node.raftLogs().stick();
      case 10, 11 -> {
        transport.heal();
        transport.takeHeld().stream()
            .filter(packet -> random.nextBoolean())
            .forEach(transport::deliver);
      }
      default -> reviveAll(cluster);
    }
  }

  private static void reviveAll(RaftCluster cluster) {
    for (RaftMachine node : cluster.nodes) {
      if (!node.machine().isRunning()) {
        cluster.start(node);
      }
      node.machine().resume();
      node.raftLogs().free();
    }
  }

  private static void endFaults(RaftCluster cluster) {
    cluster.transport.heal();
    cluster.transport.setTrouble(0);
    reviveAll(cluster);
  }

  private static void heal(RaftCluster cluster) {
    endFaults(cluster);
    cluster.world.runFor(ofSeconds(10));
    assertThat(cluster.allAreLedByPreferred()).isTrue();
  }

  private static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
