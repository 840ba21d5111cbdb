package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** There is one vnode, so one broker gets every heartbeat. */
class ManyHeartbeatsTest {
  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.DEFAULT);

  @Test
  void aClientWithMoreMembersThanAHeartbeatHoldsSendsSeveral() {
    cluster.createTopic("arrivals");
    SimClient gateway = cluster.newClient();
    int members = Heartbeat.MAX_BEATS + 1;
    IntStream.range(0, members)
        .mapToObj(i -> gateway.keel().join("group-" + i, List.of("arrivals"), Start.EARLIEST))
        .toList()
        .forEach(cluster::await);
    cluster.runFor(Duration.ofSeconds(2));
    List<Heartbeat> sent = new ArrayList<>();
    cluster
        .world()
        .tap(
            frame -> {
              if (Frame.CODEC.decode(frame.frame()) instanceof Frame.Call call
                  && call.request() instanceof Heartbeat heartbeat) {
                sent.add(heartbeat);
              }
            });

    cluster.runFor(Duration.ofSeconds(2));

    assertThat(sent.stream().map(heartbeat -> heartbeat.beats().size()))
        .containsExactly(Heartbeat.MAX_BEATS, 1);
    assertThat(sent.stream().flatMap(each -> each.beats().stream()).distinct().count())
        .isEqualTo(members);
  }

  @Test
  void aFloodOfHeartbeatsDoesNotKeepAnotherClientsWaiting() {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    RawClient flooder = new RawClient(cluster);
    RawClient tenant = new RawClient(cluster);
    cluster.await(flooder.send(coordinator, heartbeatOf(1)));
    cluster.await(tenant.send(coordinator, heartbeatOf(1)));
    List<String> answered = new ArrayList<>();
    new ResponseWatcher(cluster).onEachTo(Heartbeat.class, answer -> answered.add(answer.to()));

    cluster.pause(coordinator, Duration.ofMillis(200));
    var flood =
        IntStream.range(0, 30)
            .mapToObj(i -> flooder.send(coordinator, heartbeatOf(Heartbeat.MAX_BEATS)))
            .toList();
    cluster.runFor(Duration.ofMillis(150));
    cluster.await(tenant.send(coordinator, heartbeatOf(1)));
    flood.forEach(cluster::await);

    assertThat(answered.subList(0, 10).stream().distinct())
        .as("the clients that got the first ten answers")
        .hasSize(2);
  }

  private static Heartbeat heartbeatOf(int beats) {
    var member = new MemberRef(new GroupName("billing"), new MemberId(Generation.NONE, 1));
    return new Heartbeat(Collections.nCopies(beats, new Heartbeat.Beat(member, Generation.NONE)));
  }
}
