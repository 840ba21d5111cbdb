package dev.keel.lab.cluster.scenario.reading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.internal.group.FetchRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The coordinator checks a commit by the writer's signature, and so need not reach the writer. */
class SignedEndTest extends PermitFixture {

  @Test
  void aCommitWaitsForNeitherTheWriterNorTheTopicsLeader() {
    cluster.publish(topic, "a1");
    Delivery delivery =
        cluster.await(calls.fetch(new FetchRequest(holder, token, null, 10, A_WHILE, false)));
    assertThat(delivery.records()).hasSize(1);
    cluster
        .world()
        .partition(
            List.of(coordinator.machine()),
            List.of(writer.machine(), cluster.leaderFor(topic).machine()));

    var commit = calls.commit(holder, token, delivery.cursor(), false);
    cluster.runFor(A_WHILE);

    assertThat(commit).isCompleted();
  }
}
