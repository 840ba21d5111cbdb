package dev.keel.lab.benchmark.kafka;

import static java.util.stream.Collectors.toMap;

import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;

/** Creates topics and inspects the cluster through Kafka's admin client. */
final class KafkaOperator implements SystemOperator {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int TOPICS_PER_REQUEST = 500;

  private final Admin admin;
  private final int brokers;

  KafkaOperator(List<String> addresses) {
    var settings = new HashMap<String, Object>(KafkaTuning.CLIENT);
    settings.put("bootstrap.servers", addresses);
    this.admin = Admin.create(settings);
    this.brokers = addresses.size();
  }

  @Override
  public void awaitCluster() {
    await("start", () -> result(admin.describeCluster().nodes()).size() == brokers);
    // The first question about any group makes the topic that holds them all.
    await(
        "make its offsets topic",
        () ->
            result(admin.listConsumerGroupOffsets("none").partitionsToOffsetAndMetadata())
                .isEmpty());
  }

  @Override
  public void createTopics(List<Population.Topic> topics) {
    for (int from = 0; from < topics.size(); from += TOPICS_PER_REQUEST) {
      var some = topics.subList(from, Math.min(topics.size(), from + TOPICS_PER_REQUEST));
      await("create topics", () -> create(some));
      await("open topics", () -> areOpen(some));
    }
  }

  @Override
  public int[] coordinators(List<String> groups) {
    // Asking each coordinator instead would wait for one that is down.
    var leaders =
        partitionsOf(List.of(Topic.GROUP_METADATA_TOPIC_NAME))
            .collect(toMap(TopicPartitionInfo::partition, KafkaOperator::leaderOf));
    return groups.stream()
        .mapToInt(group -> leaders.getOrDefault(Utils.abs(group.hashCode()) % leaders.size(), -1))
        .toArray();
  }

  @Override
  public long[] metadataLed(List<String> topics) {
    long[] led = new long[brokers + KafkaTuning.CONTROLLERS];
    led[result(admin.describeMetadataQuorum().quorumInfo()).leaderId()] = topics.size();
    return led;
  }

  @Override
  public boolean split(String topic, byte[] key) {
    return false;
  }

  @Override
  public boolean canSplit() {
    return false;
  }

  @Override
  public long splitsMade(List<String> topics) {
    return 0;
  }

  @Override
  public boolean isFullyReplicated() {
    return holds(
        () ->
            partitionsOf(
                    result(admin.listTopics(new ListTopicsOptions().listInternal(true)).names()))
                .allMatch(partition -> partition.isr().size() == KafkaTuning.REPLICAS));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private boolean create(List<Population.Topic> topics) {
    var wanted =
        topics.stream()
            .map(t -> new NewTopic(t.name(), KafkaTuning.partitions(t), KafkaTuning.REPLICAS));
    for (var created : admin.createTopics(wanted.toList()).values().values()) {
      try {
        result(created);
      } catch (TopicExistsException madeByAnAttemptThatTimedOut) {
        // That is as good.
      }
    }
    return true;
  }

  /** A topic exists as soon as the controller says so, which is before its leaders have logs. */
  private boolean areOpen(List<Population.Topic> topics) {
    Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
    for (var topic : topics) {
      IntStream.range(0, KafkaTuning.partitions(topic))
          .forEach(p -> ends.put(new TopicPartition(topic.name(), p), OffsetSpec.latest()));
    }
    return result(admin.listOffsets(ends).all()).size() == ends.size();
  }

  private Stream<TopicPartitionInfo> partitionsOf(Collection<String> topics) {
    return result(admin.describeTopics(topics).allTopicNames()).values().stream()
        .flatMap(topic -> topic.partitions().stream());
  }

  private static int leaderOf(TopicPartitionInfo partition) {
    return partition.leader() == null ? -1 : partition.leader().id();
  }

  private static void await(String what, BooleanSupplier condition) {
    long began = System.nanoTime();
    while (!holds(condition)) {
      if (System.nanoTime() - began > PATIENCE.toNanos()
          || Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("Kafka did not " + what + " in time");
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  private static boolean holds(BooleanSupplier condition) {
    try {
      return condition.getAsBoolean();
    } catch (RetriableException notYet) {
      return false;
    }
  }

  private static <T> T result(KafkaFuture<T> future) {
    try {
      return future.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
