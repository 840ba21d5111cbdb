package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.raft.core.Admission;
import dev.keel.raft.core.HardState;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.StoredLog;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group that begins from a snapshot, as the child of a split does. */
class SeededGroupTest {
  private static final long SEED_INDEX = 1L << 40;

  private final Cluster cluster = new Cluster(3);
  private final Replica a = cluster.replica(0);
  private final Replica b = cluster.replica(1);
  private final Replica c = cluster.replica(2);
  private final StoredLog seed = seedWithTheTenuresOfTheSplit();

  @Test
  void twoReplicasThatTheParentHadAdmittedNeedNoThird() {
    cluster.connect(a, b);

    cluster.elect(a);
    a.write("x");

    assertThat(a.applied).containsExactly("seed", "x");
  }

  @Test
  void aRestoredReplicaThatStartsFromTheSeedAgainDoesNotCount() {
    cluster.connect(a, b);
    cluster.elect(a);

    b.restore(seed);
    cluster.connect(b, c);

    assertThat(cluster.canElect(b)).isFalse();
    assertThat(cluster.canElect(c)).isFalse();
  }

  @Test
  void anEmptyReplicaVotesAndThenInstallsASnapshotOfAnyIndex() {
    b.resume(StoredLog.empty(RaftConfiguration.UNKNOWN), b.tenure());
    c.losePower();

    cluster.elect(a);

    assertThat(b.applied).containsExactly("seed");
    assertThat(b.node.commitIndex()).isGreaterThan(SEED_INDEX);
  }

  private StoredLog seedWithTheTenuresOfTheSplit() {
    List<Replica> all = List.of(a, b, c);
    all.forEach(Replica::losePower);
    var configuration =
        RaftConfiguration.of(
            List.of(a.id, b.id, c.id),
            all.stream().map(each -> new Admission(each.id.disk(), each.tenure())).toList());
    var snapshot = new RaftSnapshot(SEED_INDEX, 7, configuration, List.of(Bytes.utf8("seed")));
    var log = new StoredLog(HardState.initial(snapshot.term()), snapshot, List.of());
    all.forEach(each -> each.resume(log, each.tenure()));
    return log;
  }
}
