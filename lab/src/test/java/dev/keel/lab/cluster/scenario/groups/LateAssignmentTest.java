package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member can come to a new term without asking, while an answer of the old is on its way. */
@SuppressWarnings("FutureReturnValueIgnored") // A held answer is a future of a future.
class LateAssignmentTest {
  /** Too short for the client to give the connection up. */
  private static final Duration A_WHILE = Duration.ofMillis(250);

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final SimClient client = cluster.newClient();

  @Test
  @Reaches(Mark.MEMBER_IGNORES_A_LATE_ASSIGNMENT)
  void itsTermDoesNotGoBack() {
    cluster.createTopic("arrivals");
    SimBroker writer = cluster.writerOf("arrivals");
    String group =
        IntStream.range(0, 100)
            .mapToObj(i -> "billing-" + i)
            .filter(name -> !cluster.coordinatorOf(name).equals(writer))
            .findFirst()
            .orElseThrow();
    SimBroker coordinator = cluster.coordinatorOf(group);
    var member = cluster.await(client.keel().join(group, List.of("arrivals"), Start.EARLIEST));
    Term first = termOf(member);
    var held = new ResponseWatcher(cluster).holdNextTo(GroupRequest.Sync.class, A_WHILE);
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    var arrival = cluster.await(held);
    coordinator.machine().kill();

    cluster.await(cluster.admin().describeGroup(group));
    // One of the halves may have gone to the coordinator, whose connection is held up.
    cluster.publish("arrivals", "a1", "b1", "c1", "d1", "e1", "f1");
    cluster.await(member.commit(cluster.await(member.poll(1, A_WHILE)).cursor()));
    Term second = termOf(member);
    assertThat(second.isAfter(first)).isTrue();
    assertThat(arrival).isNotDone();
    cluster.await(arrival);
    cluster.runFor(Duration.ofMillis(1));

    assertThat(termOf(member)).isEqualTo(second);
  }

  private Term termOf(GroupConsumer member) {
    return cluster.await(KeelConsumer.assignmentOf(member)).orElseThrow().token().term();
  }
}
