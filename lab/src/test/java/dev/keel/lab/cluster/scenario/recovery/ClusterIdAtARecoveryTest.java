package dev.keel.lab.cluster.scenario.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seven brokers lose a vnode's majority, and keep that of the root. */
class ClusterIdAtARecoveryTest {
  @ParameterizedTest(name = "{0} lost")
  @CsvSource({"3, 0", "4, 1"})
  void theIdChangesOnceIfHalfOfTheRosterIsGivenUp(int lostCount, int forks) {
    var cluster = new SimCluster(new World(1), 7, 8, StorageSettings.TINY);
    ClusterMap before = cluster.awaitStatus(status -> status.underReplicated() == 0).view().map();
    List<SimBroker> kept = before.root().disks().stream().limit(3).map(cluster::withDisk).toList();
    List<SimBroker> lost =
        cluster.brokers().stream().filter(each -> !kept.contains(each)).limit(lostCount).toList();
    lost.forEach(broker -> broker.machine().wipe());
    lost.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(30));

    List<VnodeId> vnodes = cluster.await(cluster.admin().freshView()).vnodesWithoutMajority();
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    vnodes.forEach(
        vnode -> cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode)))));

    ClusterMap after =
        cluster
            .awaitStatus(
                status ->
                    status.underReplicated() == 0 && status.view().map().serving().size() == 7)
            .view()
            .map();
    assertThat(vnodes).isNotEmpty();
    assertThat(after.forks()).hasSize(forks);
    assertThat(cluster.brokers())
        .allMatch(broker -> broker.savedMap().id().equals(after.id()), "has that id");
  }
}
