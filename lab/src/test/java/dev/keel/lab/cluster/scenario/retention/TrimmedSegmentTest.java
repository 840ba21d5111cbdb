package dev.keel.lab.cluster.scenario.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lower retention by size drops the start of a segment that was written without it. */
class TrimmedSegmentTest {
  private static final String TOPIC = "arrivals";
  private static final int RECORDS = 600;
  private static final int KEPT = 20;

  private final List<String> sent = new ArrayList<>();

  @ParameterizedTest(name = "{0} ranges, tiny files: {1}, sorted first: {2}")
  @CsvSource({"1, false, true", "1, false, false", "1, true, true", "4, true, true"})
  void theSpaceComesBackAndTheNewestRecordsOutliveARestart(
      int ranges, boolean tiny, boolean sorted) {
    var cluster = new SimCluster(1, 3, tiny ? StorageSettings.TINY : StorageSettings.DEFAULT);
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(ranges));
    publish(cluster, RECORDS);
    if (sorted) {
      cluster.runFor(Duration.ofSeconds(25));
      cluster.brokers().stream()
          .map(broker -> broker.machine().drive())
          .forEach(drive -> drive.limitTo(drive.usedBytes()));
    }

    lowerTheRetention(cluster);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.brokers())
        .allSatisfy(broker -> assertThat(sortedBytes(broker)).isBetween(1L, RECORDS * 1000L / 4));
    List<String> kept = cluster.readValues(TOPIC, Start.EARLIEST);
    assertThat(kept.size()).isBetween(KEPT, KEPT * ranges);
    assertThat(kept.containsAll(newest())).isTrue();
    cluster.brokers().forEach(SimBroker::restart);
    assertThat(Set.copyOf(cluster.readValues(TOPIC, Start.EARLIEST)).equals(Set.copyOf(kept)))
        .isTrue();
  }

  @Test
  void onlyACursorThatHasMissedARecordExpires() {
    var cluster = new SimCluster(1, 3, StorageSettings.TINY);
    cluster.createTopic(TOPIC);
    publish(cluster, 50);
    var missesOne = cluster.read(TOPIC, Start.LATEST).cursor();
    publish(cluster, 1);
    var missesNone = cluster.read(TOPIC, Start.LATEST).cursor();
    publish(cluster, KEPT);

    lowerTheRetention(cluster);

    assertThat(cluster.readValues(TOPIC, Start.from(missesNone))).isEqualTo(newest());
    assertThatThrownBy(() -> cluster.readValues(TOPIC, Start.from(missesOne)))
        .isInstanceOfSatisfying(
            KeelException.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
  }

  @Test
  void aCopyThatEndsBeforeTheNewStartIsFilledFromThere() {
    var cluster = new SimCluster(1, 3, StorageSettings.TINY);
    SimBroker behind =
        cluster.withDisk(
            cluster.createTopic(TOPIC).ranges().getFirst().placement().followers().getFirst());
    publish(cluster, 30);
    behind.machine().kill();
    publish(cluster, 100);
    lowerTheRetention(cluster);

    behind.start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(sortedBytes(behind)).isBetween(KEPT * 700L, KEPT * 1500L);
    for (SimBroker other : cluster.othersThan(behind)) {
      other.machine().disk().list().stream()
          .filter(FileKind.SORTED::owns)
          .forEach(file -> other.machine().drive().truncate(file, 0));
      other.restart();
    }
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(newest());
  }

  private void publish(SimCluster cluster, int count) {
    String padding = Incompressible.text(1000 * (sent.size() + count));
    for (int i = 0; i < count; i++) {
      int number = sent.size();
      sent.add(padding.substring(1000 * number, 1000 * (number + 1)));
      cluster.publish(TOPIC, sent.getLast());
    }
  }

  private List<String> newest() {
    return sent.subList(sent.size() - KEPT, sent.size());
  }

  private static void lowerTheRetention(SimCluster cluster) {
    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(TopicSettings.UNLIMITED, KEPT * 1000)));
    cluster.runFor(Duration.ofSeconds(5));
  }

  private static long sortedBytes(SimBroker broker) {
    return broker.machine().disk().list().stream()
        .filter(FileKind.SORTED::owns)
        .mapToLong(broker.machine().drive()::sizeOf)
        .sum();
  }
}
