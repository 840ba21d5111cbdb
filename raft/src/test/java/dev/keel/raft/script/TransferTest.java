package dev.keel.raft.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.raft.core.RaftRpc.TimeoutNow;
import org.junit.jupiter.api.Test;

class TransferTest extends ThreeVoters {
  @Test
  void aSuccessorCatchesUpAndThenLeads() {
    cluster.isolate(c);
    a.write("x");
    cluster.connect(a, b, c);

    a.node.transferTo(c.id);
    heartbeat();

    assertThat(c.leads()).isTrue();
    assertThat(c.applied).containsExactly("x");
  }

  @Test
  void noMemberChangesDuringATransfer() {
    cluster.isolate(c);
    a.node.transferTo(c.id);

    assertThatThrownBy(this::addLearner).hasMessageContaining("during a transfer");
  }

  @Test
  void aTransferToASilentVoterEnds() {
    cluster.isolate(c);
    a.node.transferTo(c.id);

    cluster.run(1_000);
    a.write("x");

    assertThat(a.applied).containsExactly("x");
  }

  @Test
  void aTransferEndsWithItsTerm() {
    cluster.isolate(c);
    a.node.transferTo(b.id);
    a.node.transferTo(c.id);
    cluster.deliver();
    b.node.transferTo(a.id);
    cluster.deliver();
    cluster.sent.clear();

    cluster.connect(a, b, c);
    cluster.run(1_000);

    assertThat(a.leads()).isTrue();
    assertThat(a.node.term()).isEqualTo(3);
    assertThat(cluster.sentTo(c, TimeoutNow.class)).isEmpty();
  }
}
