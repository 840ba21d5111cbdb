package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.StoredLog;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadIndexTest extends ThreeVoters {
  @Test
  void anEntryThatIsProposedDuringARoundWaitsForNoHeartbeat() {
    cluster.drop(message -> message.rpc() instanceof AppendAccepted);
    assertThat(a.canRead()).isFalse();
    cluster.dropNothing();

    a.write("x");

    assertThat(a.applied).containsExactly("x");
  }

  @Test
  void aRoundWaitsForNoDisk() {
    Stream.of(a, b, c).forEach(Replica::stallDisk);
    a.write("x");

    assertThat(a.canRead()).isTrue();
  }

  @Test
  void anAnswerToAnEarlierRoundConfirmsNoLaterOne() {
    assertThat(a.canRead()).isTrue();
    RaftMessage answer = cluster.lastSent(b, a, AppendAccepted.class);
    cluster.isolate(a);

    long round = a.node.beginReadRound();
    cluster.deliverLate(answer);

    assertThat(a.node.confirmedReadRound()).isLessThan(round);
  }

  @Test
  void aVoterThatHasForgottenTheNewLeaderConfirmsNoReadOfTheOld() {
    StoredLog beforeTheElection = b.copyDisk();
    cluster.connect(b, c);
    cluster.elect(c);
    c.write("x");

    b.restore(beforeTheElection);
    cluster.connect(a, b);

    assertThat(a.canRead()).isFalse();
    assertThat(b.node.leader()).isEqualTo(a.id);
  }
}
