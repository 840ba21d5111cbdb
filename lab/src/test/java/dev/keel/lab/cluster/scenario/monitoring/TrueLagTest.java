package dev.keel.lab.cluster.scenario.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.GroupInfo;
import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.client.TopicLag;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.common.TopicSize;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's lag is the number of its unread records, in each topic. */
class TrueLagTest {
  private static final Duration WAIT = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(1, 4, StorageSettings.DEFAULT);

  @ParameterizedTest(name = "{0} ranges")
  @ValueSource(ints = {1, 4})
  void aGroupThatRetentionHasStoppedLagsByWhatItMissedUntilItIsSkipped(int ranges) {
    cluster.createTopic(
        "t",
        TopicSettings.DEFAULT.withMinRanges(ranges).withRetention(6_000, TopicSettings.UNLIMITED));
    send(10, i -> "k" + i);
    GroupConsumer member = join("t");
    cluster.await(member.commit(cluster.await(member.poll(1, WAIT)).cursor()));
    cluster.await(member.leave());
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.awaitFailure(join("t").poll(1, WAIT)).code())
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);

    assertThat(group().topicLags()).containsExactly(new TopicLag("t", 1, 9, 6_000, true, true));
    assertThat(Gauges.of(cluster))
        .containsEntry("keel_group_state g stopped", 1.0)
        .containsEntry("keel_group_lag_records g", 9.0)
        .containsEntry("keel_group_lag_estimated g", 1.0);

    cluster.await(cluster.admin().skipForGroup("g"));
    cluster.runFor(WAIT);
    assertThat(group().topicLags()).containsExactly(new TopicLag("t", 1, 0, 0, false, false));
    assertThat(Gauges.of(cluster)).doesNotContainKey("keel_group_state g stopped");
  }

  @Test
  void aGroupThatHadReadAllThatExpiredIsNotStopped() {
    cluster.createTopic(
        "t", TopicSettings.DEFAULT.withMinRanges(4).withRetention(6_000, TopicSettings.UNLIMITED));
    send(1, i -> "k");
    GroupConsumer member = join("t");
    cluster.await(member.commit(cluster.await(member.poll(1, WAIT)).cursor()));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(group().topicLags()).containsExactly(new TopicLag("t", 1, 0, 0, false, false));
  }

  /** Of eight members, only the one with the hot key lags, or all but that one do. */
  @ParameterizedTest(name = "{0} records, every {1}th of another key, the hot key lags: {2}")
  @CsvSource({
    "3000, 100000, true",
    "3000, 10, true",
    "3000, 10, false",
    "120000, 100000, true",
    "120000, 10, true",
    "120000, 10, false"
  })
  void aHotKeyDoesNotSkewTheCount(int records, int every, boolean hotLags) {
    TopicDescription topic = cluster.createTopic("t");
    IntFunction<String> keyOf = i -> i % every == every - 1 ? "k" + i : "";
    send(records, keyOf);
    cluster.await(cluster.admin().split("t", Bytes.EMPTY));
    KeySet hot =
        KeySet.of(
            KeyRange.cut(8).stream()
                .filter(keys -> keys.contains(KeyRange.hash(Bytes.EMPTY)))
                .findFirst()
                .orElseThrow());
    KeySet behind = hotLags ? hot : KeySet.ALL.minus(hot);
    StepFunction cursor = behind.at(500).max(KeySet.ALL.minus(behind).at(records));
    long unread =
        IntStream.range(500, records)
            .filter(i -> behind.contains(KeyRange.hash(Bytes.utf8(keyOf.apply(i)))))
            .count();

    Lag lag =
        cluster.await(
            new RawClient(cluster)
                .send(cluster.leaderFor("t"), new MeasureLag(topic.name(), topic.id(), cursor)));

    assertThat(lag.estimated()).isEqualTo(records > 3000);
    long slack = lag.estimated() ? unread / 20 : 0;
    assertThat(lag.records()).isBetween(unread - slack, unread + slack);
  }

  @Test
  void aTopicThatNoMemberReadsIsNamed() {
    cluster.createTopic("a");
    cluster.createTopic("t");
    cluster.await(join("t").leave());
    join("a");
    send(1, i -> "k");

    assertThat(group().topicLags())
        .extracting(lag -> lag.topic() + " " + lag.members() + " " + lag.records())
        .containsExactlyInAnyOrder("a 1 0", "t 0 1");
    assertThat(Gauges.of(cluster))
        .containsEntry("keel_group_state g unread", 1.0)
        .containsEntry("keel_group_state g no_members", 0.0)
        .containsEntry("keel_group_topic_lag_records g t", 1.0)
        .containsEntry("keel_group_topic_lag_records g a", 0.0);
  }

  @Test
  void aTopicsSizeIsTheSameBeforeAndAfterItsSegmentIsSealed() {
    cluster.createTopic("t");
    assertThat(size()).isEqualTo(new TopicSize(0, false));
    send(3000, i -> "k" + i);
    TopicSize active = size();

    long sealed = cluster.await(cluster.admin().split("t", Bytes.EMPTY)).sealedBytes();

    assertThat(sealed).isPositive();
    assertThat(active).isEqualTo(new TopicSize(sealed, false)).isEqualTo(size());
    send(1, i -> "k");
    assertThat(size().bytes()).isGreaterThan(sealed);
  }

  private void send(int records, IntFunction<String> keyOf) {
    Producer producer = cluster.client().producer();
    Random random = new Random(1);
    IntStream.range(0, records)
        .mapToObj(
            i -> {
              byte[] value = new byte[100];
              random.nextBytes(value);
              return producer.send(
                  "t", new NewRecord(Bytes.utf8(keyOf.apply(i)), Bytes.wrap(value), Map.of()));
            })
        .toList()
        .forEach(cluster::await);
  }

  private GroupConsumer join(String topic) {
    return cluster.await(cluster.client().join("g", List.of(topic), Start.EARLIEST));
  }

  private GroupInfo group() {
    return cluster.await(cluster.client().admin().describeGroup("g"));
  }

  private TopicSize size() {
    return cluster.await(cluster.client().admin().topicSize("t"));
  }
}
