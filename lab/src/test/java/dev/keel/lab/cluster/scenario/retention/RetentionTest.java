package dev.keel.lab.cluster.scenario.retention;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.runtime.Disk;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final TopicSettings TEN_SECONDS =
      TopicSettings.DEFAULT.withRetention(10_000, TopicSettings.UNLIMITED);
  private static final Duration A_WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(6);

  @Test
  void oldRecordsGoEvenFromAnIdleTopic() {
    cluster.createTopic("arrivals", TEN_SECONDS);
    cluster.publish("arrivals", "a1");

    cluster.runFor(Duration.ofSeconds(7));
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).isEmpty();
    assertThat(cluster.describe("arrivals").sealedSegments()).isZero();
  }

  @Test
  void onlyACursorThatHasMissedRecordsExpires() {
    cluster.createTopic("arrivals", TEN_SECONDS);
    var missed = cluster.read("arrivals", Start.EARLIEST).cursor();
    cluster.publish("arrivals", "a1");
    var complete = cluster.read("arrivals", Start.EARLIEST).cursor();
    cluster.runFor(Duration.ofSeconds(30));
    cluster.publish("arrivals", "a2");

    var reader = cluster.await(cluster.client().read("arrivals", Start.from(missed)));
    var refusal = cluster.awaitFailure(reader.poll(10, A_WHILE));
    cluster.await(reader.skipExpired());

    assertThat(refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(valuesOf(cluster.await(reader.poll(10, A_WHILE)).records())).containsExactly("a2");
    assertThat(cluster.readValues("arrivals", Start.from(complete))).containsExactly("a2");
  }

  @Test
  void aGroupThatRetentionOvertookIsToldAndMaySkip() {
    cluster.createTopic("arrivals", TEN_SECONDS);
    cluster.await(join(Start.EARLIEST).leave());
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(30));
    cluster.publish("arrivals", "a2");

    var member = join(Start.EARLIEST);
    var refusal = cluster.awaitFailure(member.poll(10, A_WHILE));
    cluster.await(member.skipExpired());

    assertThat(refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(valuesOf(cluster.await(member.poll(10, A_WHILE)).records())).containsExactly("a2");
  }

  @Test
  void retentionBySizeKeepsTheNewestAndFreesTheDisk() {
    cluster.createTopic("arrivals");
    var values =
        IntStream.range(0, 2000)
            .mapToObj(i -> "a" + i + Incompressible.text(2000))
            .toArray(String[]::new);
    cluster.await(
        cluster
            .admin()
            .alterTopic("arrivals", settings -> settings.withSegments(32 << 10, 3_600_000)));
    Arrays.stream(values).forEach(value -> cluster.publish("arrivals", value));
    long full = bytesOnDisk();

    cluster.await(
        cluster
            .admin()
            .alterTopic(
                "arrivals", settings -> settings.withRetention(TopicSettings.UNLIMITED, 200_000)));
    cluster.runFor(Duration.ofMinutes(1));

    var kept = cluster.readValues("arrivals", Start.EARLIEST);
    assertThat(kept)
        .hasSizeBetween(100, 140)
        .isEqualTo(List.of(values).subList(values.length - kept.size(), values.length));
    assertThat(bytesOnDisk()).isLessThan(full / 4);
  }

  @Test
  void aDeletedTopicFreesItsDiskEvenOnABrokerThatWasAway() {
    cluster.createTopic("arrivals");
    IntStream.range(0, 1000).forEach(i -> cluster.publish("arrivals", "a" + " ".repeat(4000)));
    long full = bytesOnDisk();
    var away = cluster.brokers().getFirst();
    away.machine().kill();

    cluster.await(cluster.admin().deleteTopic("arrivals"));
    away.start();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.await(cluster.admin().listTopics())).isEmpty();
    assertThat(bytesOnDisk()).isLessThan(full / 5);
  }

  @Test
  void aTopicMadeAgainRefusesOldCursorsAndIsReadFromItsBeginning() {
    cluster.createTopic("arrivals");
    var producer = cluster.client().producer();
    var member = join(Start.LATEST);
    cluster.await(producer.send("arrivals", "a", "old"));
    cluster.await(member.commit(cluster.await(member.poll(10, A_WHILE)).cursor()));
    var cursor = cluster.read("arrivals", Start.EARLIEST).cursor();

    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.createTopic("arrivals");
    cluster.await(producer.send("arrivals", "a", "new"));

    assertThat(cluster.awaitFailure(cluster.client().read("arrivals", Start.from(cursor))).code())
        .isEqualTo(ErrorCode.INVALID_CURSOR);
    assertThat(
            valuesOf(
                cluster
                    .awaitAnswer(
                        () -> member.poll(10, A_WHILE), delivery -> !delivery.records().isEmpty())
                    .records()))
        .containsExactly("new");
  }

  @Test
  void aReaderOrANewGroupStartsFromATime() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1", "b1", "c1", "d1");
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    cluster.publish("arrivals", "a2", "b2", "c2", "d2");
    cluster.runFor(Duration.ofSeconds(10));
    cluster.publish("arrivals", "a3", "b3", "c3", "d3");
    long latest =
        cluster.read("arrivals", Start.EARLIEST).records().stream()
            .mapToLong(ReadRecord::timestampMillis)
            .max()
            .orElseThrow();
    var between = new Start.At(latest - 5000);
    assertThat(cluster.readValues("arrivals", between))
        .containsExactlyInAnyOrder("a3", "b3", "c3", "d3");

    cluster.await(cluster.admin().merge("arrivals", Bytes.EMPTY));
    cluster.publish("arrivals", "a4");

    assertThat(cluster.readValues("arrivals", new Start.At(0))).hasSize(13);
    assertThat(cluster.readValues("arrivals", new Start.At(cluster.world().wallMillis() + 1)))
        .isEmpty();
    assertThat(
            cluster
                .awaitFailure(cluster.client().read("arrivals", new Start.At(Long.MAX_VALUE)))
                .code())
        .isEqualTo(ErrorCode.BAD_REQUEST);
    assertThat(valuesOf(cluster.await(join(between).poll(10, A_WHILE)).records()))
        .containsExactlyInAnyOrder("a3", "b3", "c3", "d3", "a4");
  }

  private GroupConsumer join(Start start) {
    return cluster.await(cluster.client().join("billing", List.of("arrivals"), start));
  }

  private long bytesOnDisk() {
    long bytes = 0;
    for (SimBroker broker : cluster.brokers()) {
      Disk disk = broker.machine().disk();
      for (String name : disk.list()) {
        bytes += disk.readAll(name).orElseThrow().length();
      }
    }
    return bytes;
  }
}
