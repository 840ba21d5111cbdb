package dev.keel.lab.cluster.scenario.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.topic.TopicActivity;
import dev.keel.protocol.topic.TopicActivity.SegmentActivity;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The counts from which the console draws a topic's key space over time. */
class TopicActivityTest {
  private static final Bytes KEY = Bytes.utf8("a");
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final SimCluster cluster = new SimCluster(1, 4, StorageSettings.TINY);

  @Test
  void everyRecordIsCountedInItsOwnSegmentAndStep() {
    cluster.createTopic("arrivals");
    publishAndPause(30);
    cluster.await(cluster.admin().split("arrivals", KEY));
    publishAndPause(50);
    publishAndPause(20);
    cluster.await(cluster.admin().merge("arrivals", KEY));
    publishAndPause(70);

    TopicActivity activity = measure(Duration.ofMinutes(1));

    assertThat(activity.stepMillis()).isEqualTo(1000);
    assertThat(activity.segments())
        .extracting(span -> KeyRange.SPACE / span.segment().keys().width())
        .containsExactly(1L, 2L, 2L, 1L);
    assertThat(activity.segments())
        .extracting(SegmentActivity::active)
        .containsExactly(false, false, false, true);
    assertThat(countsByStep(activity))
        .isEqualTo(
            cluster.read("arrivals", Start.EARLIEST).records().stream()
                .collect(
                    Collectors.groupingBy(
                        record -> record.timestampMillis() / 1000, Collectors.counting())));
  }

  @Test
  void recordsBeforeTheWindowAreLeftOut() {
    cluster.createTopic("arrivals");
    publishAndPause(30);
    publishAndPause(50);

    assertThat(total(measure(PAUSE.plusSeconds(3)))).isEqualTo(50);
    assertThat(total(measure(Duration.ofMillis(Long.MAX_VALUE)))).isEqualTo(80);
    assertThat(total(measure(Duration.ZERO))).isZero();
  }

  @Test
  void aSealedSegmentIsCountedWithoutItsWriter() {
    cluster.createTopic("arrivals");
    publishAndPause(30);

    cluster.writerOf("arrivals").machine().kill();
    publishAndPause(50);

    assertThat(total(measure(Duration.ofMinutes(1)))).isEqualTo(80);
  }

  @Test
  void aTopicOfManyRangesGetsFewerSteps() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(256));
    publishAndPause(500);

    TopicActivity activity = measure(Duration.ofMinutes(1));

    assertThat(activity.stepMillis()).isEqualTo(8000);
    assertThat(total(activity)).isEqualTo(500);
  }

  @Test
  void aTopicOfManySegmentsGetsAShorterWindow() {
    cluster.createTopic(
        "arrivals", TopicSettings.DEFAULT.withSegments(1024, TopicSettings.UNLIMITED));
    while (cluster.describe("arrivals").sealedSegments() < 600) {
      cluster.publish("arrivals", "x".repeat(2000));
      cluster.runFor(Duration.ofMillis(50));
    }

    TopicActivity activity = measure(Duration.ofDays(1));

    long active = cluster.describe("arrivals").ranges().getFirst().id().number();
    assertThat(activity.segments())
        .extracting(span -> span.segment().id().number())
        .isEqualTo(LongStream.rangeClosed(active - 512, active).boxed().toList());
    assertThat(activity.toMillis() - activity.fromMillis())
        .isLessThan(Duration.ofMinutes(5).toMillis());
  }

  private void publishAndPause(int records) {
    Producer producer = cluster.client().producer();
    IntStream.range(0, records)
        .mapToObj(i -> producer.send("arrivals", "ship-" + i, "docked"))
        .toList()
        .forEach(cluster::await);
    cluster.runFor(PAUSE);
  }

  private TopicActivity measure(Duration window) {
    return cluster.await(cluster.admin().measureActivity("arrivals", window.toMillis()));
  }

  private static long total(TopicActivity activity) {
    return countsByStep(activity).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Only for the steps that have records. */
  private static Map<Long, Long> countsByStep(TopicActivity activity) {
    Map<Long, Long> counts = new HashMap<>();
    for (SegmentActivity span : activity.segments()) {
      for (int i = 0; i < span.records().size(); i++) {
        counts.merge(
            span.fromMillis() / activity.stepMillis() + i, span.records().get(i), Long::sum);
      }
    }
    counts.values().removeIf(count -> count == 0);
    return counts;
  }
}
