package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A library's commit is on its way when its member learns that the topic was made again. */
class RemadeTopicCommitTest {
  private static final Duration A_WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient client = cluster.newClient();

  @Test
  void aCommitThatIsResentAfterItsSessionEndedFailsAsAnUnknownMember() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "old");
    GroupConsumer member =
        cluster.await(client.keel().join("billing", List.of("arrivals"), Start.EARLIEST));
    Delivery inHand = cluster.await(member.poll(10, A_WHILE));
    SimBroker coordinator = cluster.coordinatorOf("billing");
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.createTopic("arrivals");
    var syncing = new AtomicBoolean();
    var leaving = new AtomicBoolean();
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(client.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call) {
                switch (call.request()) {
                  case GroupRequest.Sync sync -> syncing.set(true);
                  case GroupRequest.Commit first when !leaving.get() -> sent.hold(A_WHILE);
                  case GroupRequest.Leave leave -> leaving.set(true);
                  default -> {}
                }
              }
            });

    // A join makes the coordinator look at the topic again.
    var another = cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST);
    cluster.runUntil(syncing::get);
    var commit = member.commit(inHand.cursor());
    cluster.runUntil(leaving::get);
    cluster.world().breakConnections(client.machine(), coordinator.machine());
    cluster.await(another);

    assertThat(cluster.awaitFailure(commit).code()).isEqualTo(ErrorCode.UNKNOWN_MEMBER);
    Failure repeated = cluster.awaitFailure(member.commit(inHand.cursor()));
    assertThat(repeated.code()).isEqualTo(ErrorCode.UNKNOWN_MEMBER);
    assertThat(repeated.outcome()).isEqualTo(Outcome.REFUSED);
  }
}
