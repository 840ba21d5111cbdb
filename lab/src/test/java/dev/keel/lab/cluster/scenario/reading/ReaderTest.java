package dev.keel.lab.cluster.scenario.reading;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ClientRequestCounter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReaderTest {
  private static final Duration A_WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient client = cluster.newClient();

  @BeforeEach
  void createTheTopic() {
    cluster.createTopic("arrivals");
  }

  @Test
  void everyCursorResumesWithExactlyTheRecordsAfterIt() {
    cluster.publish("arrivals", "a1", "b1", "c1", "d1");
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
    cluster.publish("arrivals", "a2", "b2", "c2", "d2");
    cluster.await(cluster.admin().merge("arrivals", Bytes.utf8("a")));
    cluster.publish("arrivals", "a3", "b3", "c3", "d3");
    var reader = open();
    var rest = new ArrayList<>(cluster.readValues("arrivals", Start.EARLIEST));

    for (int left = 12; left > 0; left--) {
      Page page = cluster.await(reader.poll(1, A_WHILE));
      rest.removeAll(valuesOf(page.records()));
      assertThat(cluster.readValues("arrivals", Start.parse(page.cursor().toString())))
          .hasSize(left - 1)
          .containsExactlyInAnyOrderElementsOf(rest);
    }
  }

  @Test
  void aReaderGoesOnFromASealedSegmentToTheActiveOnesWithNoSecondLookUp() {
    cluster.publish("arrivals", "a1", "b1", "c1");
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
    cluster.publish("arrivals", "a2", "b2", "c2");
    ClientRequestCounter clientRequestCounter = new ClientRequestCounter(cluster);

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).hasSize(6);
    assertThat(clientRequestCounter.byKind()).isEqualTo(Map.of("Locate", 1));
  }

  @Test
  void aWaitingPollRidesOutTheLossOfTheWriter() {
    var reader = open();
    var page = reader.poll(10, Duration.ofMinutes(1));
    cluster.runFor(A_WHILE);

    cluster.writerOf("arrivals").machine().kill();
    cluster.publish("arrivals", "a1");

    assertThat(valuesOf(cluster.await(page).records())).containsExactly("a1");
  }

  @Test
  void onlyOnePollMayWaitAndClosingEndsIt() {
    var reader = open();
    var waiting = reader.poll(10, A_WHILE);

    assertThat(cluster.awaitFailure(reader.poll(10, A_WHILE)).code()).isEqualTo(ErrorCode.CONFLICT);
    reader.close();
    assertThat(cluster.awaitFailure(waiting).code()).isEqualTo(ErrorCode.CLOSED);
  }

  @Test
  void aCancelledPollTakesNoRecordsWithIt() {
    var reader = open();
    reader.poll(10, A_WHILE).cancel(false);
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(valuesOf(cluster.await(reader.poll(10, A_WHILE)).records())).containsExactly("a1");
  }

  @Test
  void aCancelledPollMakesWayForTheNext() {
    var reader = open();
    reader.poll(10, A_WHILE).cancel(false);
    var next = reader.poll(10, A_WHILE);
    cluster.publish("arrivals", "a1");

    assertThat(valuesOf(cluster.await(next).records())).containsExactly("a1");
  }

  @Test
  void aFirstPollThatCannotReachTheRecordsDoesNotClaimThatThereAreNone() {
    cluster.publish("arrivals", "a1");
    var reader = open();
    cluster.brokers().forEach(broker -> cluster.world().cut(broker.machine(), client.machine()));

    assertThat(cluster.awaitFailure(reader.poll(10, A_WHILE)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.world().heal();
    assertThat(valuesOf(cluster.await(reader.poll(10, A_WHILE)).records())).containsExactly("a1");
  }

  @Test
  void aReaderThatDoesNotPollIsSentOnlyABuffersWorth() {
    String large = "a".repeat(256 << 10);
    cluster.createTopic("cargo", TopicSettings.DEFAULT.withSegments(512 << 10, 3_600_000));
    for (int i = 0; i < 80; i++) {
      cluster.publish("cargo", large);
    }
    cluster.runFor(A_WHILE);
    AtomicLong sentToReader = new AtomicLong();
    cluster
        .world()
        .tap(
            sent ->
                sentToReader.addAndGet(
                    sent.to().equals(client.machine().name()) ? sent.frame().length() : 0));

    var reader = cluster.await(client.keel().read("cargo", Start.EARLIEST));
    cluster.runFor(A_WHILE);

    assertThat(sentToReader.get()).isBetween(1L << 20, 10L << 20);
    for (int count = 0; count < 80; ) {
      var records = cluster.await(reader.poll(100, A_WHILE)).records();
      assertThat(records).isNotEmpty();
      count += records.size();
    }
  }

  @Test
  void aReaderThatRetentionHasOvertakenIsToldAndMaySkip() {
    cluster.createTopic(
        "brief", TopicSettings.DEFAULT.withRetention(2000, TopicSettings.UNLIMITED));
    Cursor start = cluster.read("brief", Start.EARLIEST).cursor();
    cluster.publish("brief", "a1");
    cluster.runFor(Duration.ofMinutes(1));
    cluster.await(cluster.admin().alterTopic("brief", settings -> TopicSettings.DEFAULT));
    cluster.publish("brief", "a2");
    var reader = cluster.await(client.keel().read("brief", Start.parse(start.toString())));

    assertThat(cluster.awaitFailure(reader.poll(10, A_WHILE)).code())
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    cluster.await(reader.skipExpired());
    assertThat(valuesOf(cluster.await(reader.poll(10, A_WHILE)).records())).containsExactly("a2");
  }

  private Reader open() {
    return cluster.await(client.keel().read("arrivals", Start.EARLIEST));
  }
}
