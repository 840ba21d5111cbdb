package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes of a frame that takes long to arrive count as keepalives. */
class SlowConnectionTest {
  private static final String LARGE = "a".repeat(1_000_000);

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);

  @BeforeEach
  void createTheTopic() {
    cluster.createTopic("arrivals");
  }

  /** The slower line takes longer than any call is waited for on a quick one. */
  @ParameterizedTest
  @ValueSource(ints = {500_000, 60_000})
  void aClientSendsAndReadsALargeRecordOnce(int bytesPerSecond) {
    SimClient client = cluster.newClient();
    cluster
        .brokers()
        .forEach(
            broker -> cluster.world().setSpeed(client.machine(), broker.machine(), bytesPerSecond));

    cluster.await(client.keel().producer().send("arrivals", "a", LARGE));
    var reader = cluster.await(client.keel().read("arrivals", Start.EARLIEST));
    var page =
        cluster.awaitAnswer(
            () -> reader.poll(1, Duration.ofSeconds(30)), polled -> !polled.records().isEmpty());

    assertThat(SimCluster.valuesOf(page.records())).containsExactly(LARGE);
    assertThat(client.machine().bytesSent()).isLessThan(LARGE.length() * 11L / 10);
  }

  @Test
  void aClientKeepsToABrokerThatOthersHaveMissedWhileItIsHearingFromIt() {
    cluster.publish("arrivals", LARGE);
    SimBroker writer = cluster.writerOf("arrivals");
    SimClient client = cluster.newClient();
    cluster.await(client.keel().clusterAdmin().clusterStatus());
    cluster.world().setSpeed(client.machine(), writer.machine(), 200_000);
    var reader = cluster.await(client.keel().read("arrivals", Start.EARLIEST));
    cluster.runFor(Duration.ofSeconds(1));
    var frames = new ArrayList<Frame>();
    cluster
        .world()
        .tap(
            sent -> {
              if (List.of(sent.from(), sent.to()).contains(client.machine().name())) {
                frames.add(Frame.CODEC.decode(sent.frame()));
              }
            });

    cluster.isolate(writer);
    var page = cluster.await(reader.poll(1, Duration.ofSeconds(30)));

    assertThat(SimCluster.valuesOf(page.records())).containsExactly(LARGE);
    assertThat(frames)
        .anyMatch(frame -> frame instanceof Notice.PeerStatus status && !status.responsive())
        .doesNotHaveAnyElementsOfTypes(Notice.Subscribe.class);
  }

  @Test
  void brokersReplicateOneWithoutSuspectingEachOther() {
    for (SimBroker broker : cluster.brokers()) {
      cluster
          .othersThan(broker)
          .forEach(other -> cluster.world().setSpeed(broker.machine(), other.machine(), 500_000));
    }
    var before = cluster.describe("arrivals").ranges();

    cluster.publish("arrivals", LARGE);

    assertThat(cluster.describe("arrivals").ranges()).isEqualTo(before);
  }
}
