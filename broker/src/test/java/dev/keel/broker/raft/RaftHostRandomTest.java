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
    RaftCluster cluster = suffer(seed);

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
    cluster.addSite();
    cluster.addSite();
    RandomController root = new RandomController(cluster.startAll());
    suffer(cluster, root::act);
    endFaults(cluster);
    root.finish();
    heal(cluster);

    for (VnodeId group : cluster.groups) {
      cluster.commit(group, 1, 0);
      cluster.converge(group);
      assertThat(cluster.isWhole(group)).isTrue();
    }
    for (RaftMachine site : cluster.sites) {
      assertThat(site.ledgersOnDisk())
          .allMatch(group -> cluster.replicaSet(group).disks().contains(site.disk()));
    }
  }

  @Test
  void aSeedAlwaysGivesTheSameTrace() {
    assertThat(suffer(1).world.traceHash())
        .isEqualTo(suffer(1).world.traceHash())
        .isNotEqualTo(suffer(3).world.traceHash());
  }

  private static RaftCluster suffer(long seed) {
    RaftCluster cluster =
        new RaftCluster(seed, seed % 4 == 0 ? 5 : 3, 3, StorageSettings.TINY).startAll();
    return suffer(cluster, () -> {});
  }

  private static RaftCluster suffer(RaftCluster cluster, Runnable atEachStep) {
    RandomGenerator random = cluster.world.random();
    for (int fault = 0; fault < FAULTS; fault++) {
      strike(cluster, random);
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
    for (RaftMachine site : cluster.sites) {
      if (site.leads(group)) {
        if (random.nextBoolean()) {
          site.seat(group).confirm();
        } else {
          site.seat(group).proposeOfSize(random.nextInt(20) == 0 ? 200_000 : 10);
        }
      }
    }
  }

  private static void strike(RaftCluster cluster, RandomGenerator random) {
    RaftMachine site = pick(cluster.sites, random);
    RaftMachine other = pick(cluster.others(site), random);
    FaultyRaftTransport transport = cluster.transport;
    switch (random.nextInt(16)) {
      case 0 -> cluster.kill(site);
      case 1 -> site.machine().cutPower();
      case 2 -> {
        cluster.sites.forEach(each -> each.machine().cutPower());
        reviveAll(cluster);
      }
      case 3 -> site.machine().pause();
      case 4 -> transport.isolate(site);
      case 5 ->
          transport.hold(
              parcel -> parcel.from().equals(site.disk()) && parcel.to().equals(other.disk()));
      case 6 -> transport.setTrouble(random.nextInt(30));
      case 7 -> other.tell(raft -> raft.suspect(site.disk()));
      case 8 -> cluster.others(site).forEach(peer -> peer.tell(raft -> raft.suspect(site.disk())));
      case 9 -> site.ledgers().stick();
      case 10, 11 -> {
        transport.heal();
        transport.takeHeld().stream()
            .filter(parcel -> random.nextBoolean())
            .forEach(transport::deliver);
      }
      default -> reviveAll(cluster);
    }
  }

  private static void reviveAll(RaftCluster cluster) {
    for (RaftMachine site : cluster.sites) {
      if (!site.machine().isRunning()) {
        cluster.start(site);
      }
      site.machine().resume();
      site.ledgers().free();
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
