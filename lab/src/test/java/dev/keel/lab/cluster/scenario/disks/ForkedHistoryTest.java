package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A restore takes Raft entries from one of their two holders, while the other, the witness, is
 * away. No second history begins: the cluster waits for the witness, and loses nothing.
 */
class ForkedHistoryTest {
  private static final String TOPIC = "arrivals";
  private static final Duration WHILE = Duration.ofSeconds(3);

  private final SimCluster cluster = new SimCluster(new World(3), 3, 1, StorageSettings.TINY);
  private final List<String> kept = new ArrayList<>();

  /** After many rolls the witness has the first history in a snapshot, and not only in its log. */
  @ParameterizedTest
  @CsvSource({
    "2, KILLED, 0",
    "2, KILLED, 1",
    "2, KILLED, 3",
    "2, CUT_OFF, 0",
    "2, CUT_OFF, 1",
    "60, KILLED, 0",
    "60, KILLED, 1",
    "60, CUT_OFF, 1"
  })
  void allRecordsAreKeptWhoeverLeads(int rolls, Absence absence, int restarts) {
    cluster.createTopic(TOPIC);
    publishAndRoll();
    SimBroker witness = cluster.leaderFor(TOPIC);
    SimBroker restored = cluster.othersThan(witness).getFirst();
    SimBroker bystander = cluster.othersThan(witness).getLast();
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    for (int i = 0; i < restarts; i++) {
      witness.restart();
      cluster.runFor(WHILE);
    }
    for (int i = 0; i < rolls; i++) {
      publishAndRoll();
    }

    switch (absence) {
      case KILLED -> witness.machine().kill();
      case CUT_OFF -> cluster.isolate(witness);
    }
    restored.machine().drive().restore(backup);
    restored.start();
    bystander.start();
    cluster.runFor(WHILE);
    assertWaits();
    switch (absence) {
      case KILLED -> witness.start();
      case CUT_OFF -> cluster.world().heal();
    }
    // The disk is quarantined if the witness had saved its watermark, and otherwise caught up.
    cluster.runFor(WHILE);
    cluster.awaitStatus(status -> status.underReplicated() == 0);

    for (SimBroker each : cluster.brokers()) {
      publishAndRoll();
      cluster.awaitStatus(status -> status.underReplicated() == 0);
      each.stop();
      cluster.awaitStatus(ClusterStatus::isServing);
      assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(kept);
      each.start();
    }
  }

  @Test
  void aTopicsSettingsAreKeptThoughOnlyAnIsolatedWitnessHasThem() {
    cluster.createTopic(TOPIC);
    SimBroker witness = cluster.leaderFor(TOPIC);
    SimBroker bystander = cluster.othersThan(witness).getFirst();
    SimBroker restored = cluster.othersThan(witness).getLast();
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    for (int days = 1; days <= 24; days++) {
      long millis = Duration.ofDays(days).toMillis();
      cluster.await(cluster.admin().alterTopic(TOPIC, old -> old.withRetention(millis, 0)));
    }
    TopicSettings latest = cluster.describe(TOPIC).settings();

    cluster.isolate(witness);
    restored.machine().drive().restore(backup);
    restored.start();
    bystander.start();
    cluster.runFor(WHILE);
    assertWaits();
    cluster.world().heal();
    cluster.awaitStatus(status -> status.underReplicated() == 0);

    cluster.createTopic("departures");
    assertThat(cluster.describe(TOPIC).settings()).isEqualTo(latest);
  }

  enum Absence {
    KILLED,
    CUT_OFF
  }

  private void assertWaits() {
    assertThat(cluster.awaitFailure(cluster.admin().describeTopic(TOPIC)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private void publishAndRoll() {
    kept.add("a" + kept.size());
    cluster.publish(TOPIC, kept.getLast());
    roll();
  }

  private void roll() {
    var segment = cluster.describe(TOPIC).ranges().getFirst().id();
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(cluster.leaderFor(TOPIC), new TopicRequest.Roll(new TopicName(TOPIC), segment)));
  }
}
