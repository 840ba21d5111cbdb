package dev.keel.client;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.common.TopicSize;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Creates, alters, describes and deletes topics and groups, and splits vnodes. */
public interface Admin {
  /** Succeeds too if the topic exists with the same settings. */
  CompletableFuture<TopicInfo> createTopic(String topic, TopicSettings settings);

  CompletableFuture<TopicInfo> describeTopic(String topic);

  /** Asks every range of the topic, so it costs more than a description. */
  CompletableFuture<TopicSize> topicSize(String topic);

  /**
   * Applies {@code change} to the settings, and again to the new ones if a concurrent change wins.
   */
  CompletableFuture<TopicInfo> alterTopic(String topic, UnaryOperator<TopicSettings> change);

  CompletableFuture<Done> deleteTopic(String topic);

  /** Halves the range that holds a key. Topics also split by themselves under load. */
  CompletableFuture<TopicInfo> split(String topic, Bytes key);

  /** Merges the range that holds a key with the other half of its parent range. */
  CompletableFuture<TopicInfo> merge(String topic, Bytes key);

  CompletableFuture<List<String>> listTopics();

  CompletableFuture<List<String>> listGroups();

  CompletableFuture<GroupInfo> describeGroup(String group);

  /** Deletes a group, which must have no members, and with it its committed cursor. */
  CompletableFuture<Done> deleteGroup(String group);

  /**
   * Halves the vnode (shard of the metadata) with the most topics and groups, while it serves.
   * Gives the new number of vnodes.
   */
  CompletableFuture<Integer> splitFullestVnode();

  /** Doubles the vnodes, and gives their new number. After a failure, some may have been split. */
  CompletableFuture<Integer> splitAllVnodes();

  /**
   * Has a broker hand all its replicas and leaderships to others. The drain goes on after the
   * future completes. It fails with {@code CONFLICT} if the replicas would have nowhere to go.
   */
  CompletableFuture<DrainProgress> drainBroker(String broker);

  /** Drains a broker, running or not, and then takes it off the roster. */
  CompletableFuture<DrainProgress> removeBroker(String broker);

  /** Lets a broker that is draining or drained take work again. */
  CompletableFuture<DrainProgress> cancelDrain(String broker);

  CompletableFuture<DrainProgress> describeDrain(String broker);
}
