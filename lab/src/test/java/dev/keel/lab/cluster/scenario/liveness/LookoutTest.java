package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Done;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's members wait at the cost of one message to one broker, and lose nothing by that. */
class LookoutTest {
  private static final int GROUPS = 30;

  private final SimCluster cluster = new SimCluster(new World(1), 5, 10, StorageSettings.TINY);
  private final SimClient client = cluster.newClient();

  private SimBroker lookout = cluster.brokers().getFirst();

  @BeforeEach
  void joinAndWait() {
    for (int i = 0; i < GROUPS; i++) {
      cluster.createTopic("berth-" + i);
      cluster.await(client.keel().join("group-" + i, List.of("berth-" + i), Start.EARLIEST));
    }
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof DataRequest.Pulse) {
                lookout =
                    cluster.brokers().stream()
                        .filter(broker -> broker.machine().name().equals(sent.to()))
                        .findFirst()
                        .orElseThrow();
              }
            });
    cluster.runFor(Duration.ofSeconds(10));
  }

  @Test
  void onlyTheLookoutHasMuchToDoWithAClientThatWaits() {
    var others = new ArrayList<Frame>();
    cluster
        .world()
        .tap(
            sent -> {
              var ends = List.of(sent.from(), sent.to());
              if (ends.contains(client.machine().name())
                  && !ends.contains(lookout.machine().name())) {
                others.add(Frame.CODEC.decode(sent.frame()));
              }
            });

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(others).hasSizeLessThanOrEqualTo(4 * 4).containsOnly(new Frame.Alive());
    assertThat(seated()).hasSize(GROUPS);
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

  /** The broker coordinates none of the client's members, so nothing else would be sent to it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aConnectionThatAPowerCutLeftHalfOpenIsNotVouchedFor(int victim) {
    SimClient reader = readerOfAllTopics();
    SimBroker restarted = cluster.brokers().get(victim);
    var dialledAgain = nextDial(reader, restarted);

    restarted.machine().cutPower();
    restarted.start();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(dialledAgain).isDone();
  }

  /** At some point between two pulses, the new process is vouched for before a ping is due. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750, 1000, 1250, 1500, 1750})
  void norIsOneThatBroughtARecordJustBefore(int laterMillis) {
    SimClient reader = readerOfAllTopics();
    String topic =
        topics().stream()
            .filter(
                name ->
                    !List.of(lookout, cluster.brokers().getLast()).contains(cluster.writerOf(name)))
            .findFirst()
            .orElseThrow();
    SimBroker restarted = cluster.writerOf(topic);
    cluster.runFor(Duration.ofMillis(laterMillis));
    cluster.publish(topic, "a1");
    cluster.runFor(Duration.ofMillis(10));
    var dialledAgain = nextDial(reader, restarted);

    restarted.machine().cutPower();
    restarted.start();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(dialledAgain).isDone();
  }

  @Test
  void aClientFindsOutByItselfThatItsOwnPathIsCut() {
    SimBroker far = cluster.othersThan(lookout).getFirst();
    var dialledAgain = nextDial(client, far);

    cluster.world().cut(far.machine(), client.machine());
    cluster.runFor(Duration.ofMillis(11_500));

    assertThat(dialledAgain).isDone();
  }

  @Test
  void membersKeepTheirPlacesWhenTheLookoutCannotReachTheirCoordinators() {
    var before = seated();
    cluster.isolate(lookout);

    cluster.runFor(Member.SESSION_TIMEOUT.multipliedBy(2));

    cluster.world().heal();
    assertThat(seated()).isEqualTo(before);
  }

  @Test
  void theLookoutDoesNotKeepDeadMembersAlive() {
    client.machine().pause();

    cluster.runFor(Duration.ofSeconds(11));

    assertThat(seated()).isEmpty();
  }

  /** The last broker is its only coordinator. */
  private SimClient readerOfAllTopics() {
    SimBroker coordinator = cluster.brokers().getLast();
    SimClient reader = cluster.newClient();
    String group =
        IntStream.range(0, 100)
            .mapToObj(i -> "wide-" + i)
            .filter(name -> cluster.coordinatorOf(name).equals(coordinator))
            .findFirst()
            .orElseThrow();
    cluster.await(reader.keel().join(group, topics(), Start.EARLIEST));
    cluster.runFor(Duration.ofSeconds(5));
    return reader;
  }

  private static List<String> topics() {
    return IntStream.range(0, GROUPS).mapToObj(i -> "berth-" + i).toList();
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

  private List<MemberId> seated() {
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
