package dev.keel.broker.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.VnodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a Raft log store throws ends the process, and not just one replica. */
class BrokenInvariantTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1);

  @ParameterizedTest(name = "on the leader: {0}")
  @ValueSource(booleans = {false, true})
  void oneThatBreaksWhileAnEntryIsStoredStopsTheProcess(boolean onLeader) {
    cluster.startAll().commit(GROUP, 1, 0);
    RaftMachine victim =
        cluster.nodes.stream()
            .filter(node -> node.leads(GROUP) == onLeader)
            .findFirst()
            .orElseThrow();
    List<RuntimeException> crashes = new ArrayList<>();
    victim.machine().onCrash(crashes::add);
    victim.raftLogs().breakAppends();

    var unused = cluster.leader(GROUP).orElseThrow().replica(GROUP).proposeOfSize(0);
    cluster.world.runFor(Duration.ofSeconds(1));

    assertThat(victim.machine().isRunning()).isFalse();
    assertThat(crashes).singleElement().asString().contains("appends are sound");
  }
}
