package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Done;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Host;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.PeerDirectory;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client that only waits for records relies on its brokers' watchers, and loses nothing by that.
 */
class WatcherTest {
  private static final int GROUPS = 30;

  private final SimCluster cluster = new SimCluster(new World(1), 5, 10, StorageSettings.TINY);
  private final SimClient client = cluster.newClient();

  @BeforeEach
  void joinAndWait() {
    for (int i = 0; i < GROUPS; i++) {
      cluster.createTopic("berth-" + i);
      cluster.await(client.keel().join("group-" + i, List.of("berth-" + i), Start.EARLIEST));
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  @Test
  void aWaitingClientSendsEachBrokerOneHeartbeatEveryTwoSecondsAndNothingElse() {
    long before = client.machine().framesSent();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(client.machine().framesSent() - before).isLessThanOrEqualTo(5 * 15);
    assertThat(members()).hasSize(GROUPS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void anyBrokerThatFreezesIsGivenUpAsSoonAsByTheOthers(int victim) {
    SimBroker frozen = cluster.brokers().get(victim);
    var dialledAgain = nextDial(client, frozen);
    frozen.machine().pause();
    cluster.runFor(Duration.ofMillis(800));

    assertThat(dialledAgain).isDone();
  }

  /** It still sends, and reports that the brokers that it watches have fallen silent. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void soIsOneThatGoesDeaf(int victim) {
    SimBroker deaf = cluster.brokers().get(victim);
    var dialledAgain = nextDial(client, deaf);
    cluster.world().cut(client.machine(), deaf.machine());
    cluster.othersThan(deaf).forEach(other -> cluster.world().cut(other.machine(), deaf.machine()));
    cluster.runFor(Duration.ofMillis(800));

    assertThat(dialledAgain).isDone();
  }

  /** With no member, no heartbeat of its own can show it the way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aReaderThatOnlyWaitsNoticesAPauseWithinASecond(int victim) {
    SimBroker frozen = cluster.brokers().get(victim);
    var dialledAgain = nextDial(readerOfAllTopics(), frozen);
    frozen.machine().pause();
    cluster.runFor(Duration.ofMillis(910));

    assertThat(dialledAgain).isDone();
  }

  @Test
  void aGoodReportDoesNotHideABrokerThatCannotHear() {
    Machine machine = cluster.world().addMachine("waiting");
    Host host = machine.start();
    ClusterView view = cluster.await(cluster.admin().view());
    DiskId disk = view.map().roster().getFirst().disk();
    var connections =
        new ConnectionPool(
            host.newLoop("client"), host.network(), Plane.DATA, null, PeerDirectory.of(() -> view));
    connections.watch(disk);
    cluster.runFor(Duration.ofSeconds(3));

    cluster.world().cut(machine, cluster.withDisk(disk).machine());
    connections.tell(disk, new Notice.Cancel(1));
    cluster.runFor(Duration.ofMillis(910));

    assertThat(connections.isDown(disk)).isTrue();
  }

  /** The reader has no member, so nothing else would be sent to the broker. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 250", "2, 500", "3, 750", "4, 1000", "0, 1250", "1, 1500", "2, 1750"})
  void aConnectionThatAPowerCutLeftHalfOpenIsFoundOut(int victim, int laterMillis) {
    SimClient reader = readerOfAllTopics();
    SimBroker restarted = cluster.brokers().get(victim);
    cluster.runFor(Duration.ofMillis(laterMillis));
    for (int i = 0; i < GROUPS; i++) {
      cluster.publish("berth-" + i, "a1");
    }
    cluster.runFor(Duration.ofMillis(10));
    var dialledAgain = nextDial(reader, restarted);
    restarted.machine().cutPower();
    restarted.start();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(dialledAgain).isDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderFindsOutByItselfThatItsOwnPathIsCut(boolean towardsTheBroker) {
    SimClient reader = readerOfAllTopics();
    SimBroker far = cluster.brokers().getFirst();
    var dialledAgain = nextDial(reader, far);
    cluster
        .world()
        .cut(
            towardsTheBroker ? reader.machine() : far.machine(),
            towardsTheBroker ? far.machine() : reader.machine());
    cluster.runFor(Duration.ofMillis(5_200));

    assertThat(dialledAgain).isDone();
  }

  @Test
  void andThatABrokerHasFrozenTogetherWithItsWatchers() {
    SimClient reader = readerOfAllTopics();
    var dialledAgain = nextDial(reader, cluster.brokers().get(2));
    cluster.brokers().subList(0, 3).forEach(broker -> broker.machine().pause());
    cluster.runFor(Duration.ofMillis(5_200));

    assertThat(dialledAgain).isDone();
  }

  @Test
  void aWatcherThatIsCutOffCostsTheClientNoConnectionAndNoMemberItsPlace() {
    var before = members();
    long dials = client.machine().dials();
    cluster.isolate(cluster.brokers().getFirst());
    cluster.runFor(Member.SESSION_TIMEOUT.multipliedBy(2));
    assertThat(client.machine().dials() - dials)
        .as("it may ask a seed for the cluster's map")
        .isLessThanOrEqualTo(1);
    cluster.world().heal();

    assertThat(members()).isEqualTo(before);
  }

  /**
   * A slow dial to a watcher once made the client dial that one's watcher, and so on round the
   * roster.
   */
  @Test
  void aClientToWhichEveryBrokerIsSlowDialsOnlyAFew() {
    SimCluster large = new SimCluster(new World(1), 24, 24, StorageSettings.TINY);
    large.createTopic("arrivals");
    SimClient distant = large.newClient(List.of(large.seeds().getFirst()));
    Duration delay = Duration.ofMillis(300);
    large
        .brokers()
        .forEach(
            broker -> large.world().setLatency(distant.machine(), broker.machine(), delay, delay));

    large.await(distant.keel().producer().send("arrivals", "a", "a0"));
    large.runFor(Duration.ofSeconds(20));

    assertThat(distant.machine().dials()).isLessThanOrEqualTo(8);
  }

  @Test
  void nothingButTheClientKeepsItsMembersAlive() {
    client.machine().pause();
    cluster.runFor(Duration.ofSeconds(11));

    assertThat(members()).isEmpty();
  }

  private SimClient readerOfAllTopics() {
    SimClient reader = cluster.newClient();
    for (int i = 0; i < GROUPS; i++) {
      var unused =
          cluster
              .await(reader.keel().read("berth-" + i, Start.EARLIEST))
              .poll(1, Duration.ofMinutes(1));
    }
    cluster.runFor(Duration.ofSeconds(5));
    return reader;
  }

  private CompletableFuture<Done> nextDial(SimClient caller, SimBroker broker) {
    var dialled = new CompletableFuture<Done>();
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(caller.machine().name())
                  && sent.to().equals(broker.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Hello) {
                dialled.complete(Done.DONE);
              }
            });
    return dialled;
  }

  private List<MemberId> members() {
    return IntStream.range(0, GROUPS)
        .boxed()
        .flatMap(
            i ->
                cluster
                    .await(cluster.admin().describeGroup("group-" + i))
                    .description()
                    .members()
                    .stream())
        .map(Member::id)
        .toList();
  }
}
