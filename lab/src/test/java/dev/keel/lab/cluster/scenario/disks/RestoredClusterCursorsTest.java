package dev.keel.lab.cluster.scenario.disks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.KeelClient;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.RecordId;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Applications hold cursors and ids of records that a restore of all brokers then takes away. */
class RestoredClusterCursorsTest {
  private static final Duration WAIT = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final KeelClient application = cluster.newClient().keel();
  private final List<Drive.Copy> copies;

  RestoredClusterCursorsTest() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a-kept");
    cluster.brokers().forEach(SimBroker::stop);
    cluster.runUntil(() -> cluster.brokers().stream().noneMatch(b -> b.machine().isRunning()));
    copies = cluster.brokers().stream().map(broker -> broker.machine().drive().copy()).toList();
    cluster.brokers().forEach(SimBroker::start);
    cluster.publish("arrivals", "a-gone-1", "a-gone-2");
  }

  @Test
  void aSavedCursorIsRefusedHoweverOftenTheBackupIsRestored() {
    List<Cursor> saved = new ArrayList<>();
    for (int restores = 0; restores < 6; restores++) {
      saved.add(readAll().cursor());

      restore();
      cluster.publish("arrivals", "a-new-1", "a-new-2", "a-new-3");

      saved.forEach(cursor -> Backup.assertIsTakenBack(cluster, "arrivals", Start.from(cursor)));
    }
  }

  @Test
  void noGroupStartsFromIt() {
    Start saved = Start.from(readAll().cursor());
    for (int restores = 0; restores < 4; restores++) {
      restore();
      assertThat(
              cluster
                  .awaitFailure(
                      cluster.newClient().keel().join("billing", List.of("arrivals"), saved))
                  .code())
          .isEqualTo(ErrorCode.INVALID_CURSOR);
    }
  }

  /** A group of an earlier release may have committed such a cursor. It is not said to be level. */
  @Test
  void noLagIsMeasuredFromIt() {
    var topic = cluster.describe("arrivals");
    var positions =
        requireNonNull(DecodedCursor.of(readAll().cursor()).positions().get(topic.id()));
    restore();
    cluster.publish("arrivals", "a-new");

    var measure = new MeasureLag(topic.name(), topic.id(), positions, new GroupName("billing"));

    assertThat(
            cluster.awaitFailure(
                new RawClient(cluster).send(cluster.leaderFor("arrivals"), measure)))
        .isEqualTo(DecodedCursor.TAKEN_BACK);
  }

  /** Each restart leaves a gap, which differs between the ranges. Some segments stay empty. */
  @Test
  void everyCursorOfTheHistoryThatGoesOnStaysValid() {
    Map<Cursor, Integer> recordsBefore = new LinkedHashMap<>();
    List<String> later = new ArrayList<>();
    for (int restarts = 0; restarts < 9; restarts++) {
      recordsBefore.put(cluster.read("arrivals", Start.LATEST).cursor(), later.size());
      switch (restarts % 3) {
        case 0 -> cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
        case 1 -> {
          later.add("a" + restarts);
          cluster.publish("arrivals", later.getLast());
        }
        default -> cluster.await(cluster.admin().merge("arrivals", Bytes.utf8("a")));
      }
      recordsBefore.put(readAll().cursor(), later.size());
      cluster.brokers().forEach(SimBroker::restart);
      cluster.runFor(WAIT);
    }

    recordsBefore.forEach(
        (cursor, read) ->
            assertThat(cluster.readValues("arrivals", Start.from(cursor)))
                .isEqualTo(later.subList(read, later.size())));
  }

  @Test
  void noNewRecordHasTheIdOfOneThatIsGone() {
    List<RecordId> before = readAll().records().stream().map(ReadRecord::id).toList();

    restore();
    cluster.publish("arrivals", "a-new-1", "a-new-2");

    assertThat(readAll().records().stream().filter(record -> before.contains(record.id())))
        .extracting(ReadRecord::id)
        .containsExactly(before.getFirst());
  }

  @Test
  void aProducerThatKeptRunningCarriesOnAndAReaderIsRefused() {
    Producer producer = application.producer();
    cluster.await(producer.send("arrivals", "a", "a-gone-3"));
    Reader reader = cluster.await(application.read("arrivals", Start.LATEST));
    cluster.await(reader.poll(10, WAIT));

    restore();
    cluster.await(producer.send("arrivals", "a", "a-new"));

    assertThat(cluster.awaitFailure(reader.poll(10, WAIT)).message())
        .isEqualTo(DecodedCursor.TAKEN_BACK.message());
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a-kept", "a-new");
  }

  @Test
  void soDoesANamedProducer() {
    Producer producer = application.producer(ProducerOptions.DEFAULT.named("feed", 1));
    cluster.await(producer.send("arrivals", "a", "a-gone-3"));

    restore();
    cluster.await(producer.send("arrivals", "a", "a-new"));

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a-kept", "a-new");
  }

  @Test
  void aMemberThatKeptRunningIsRefusedItsCommitAndJoinsAgain() {
    GroupConsumer member =
        cluster.await(application.join("billing", List.of("arrivals"), Start.EARLIEST));
    Cursor old = cluster.await(member.poll(10, WAIT)).cursor();

    restore();
    cluster.publish("arrivals", "a-new");

    assertThat(cluster.awaitFailure(member.commit(old)).code())
        .isIn(ErrorCode.UNKNOWN_MEMBER, ErrorCode.NOT_OWNER, ErrorCode.INVALID_CURSOR);
    List<String> values = new ArrayList<>();
    for (int polls = 0; polls < 3; polls++) {
      values.addAll(SimCluster.valuesOf(cluster.await(member.poll(10, WAIT)).records()));
    }
    assertThat(values).containsExactly("a-kept", "a-new");
  }

  private Page readAll() {
    Reader reader = cluster.await(cluster.newClient().keel().read("arrivals", Start.EARLIEST));
    cluster.runFor(WAIT);
    return cluster.await(reader.poll(100, WAIT));
  }

  private void restore() {
    for (int i = 0; i < copies.size(); i++) {
      cluster.brokers().get(i).machine().drive().restore(copies.get(i));
    }
    cluster.brokers().forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(30));
  }
}
