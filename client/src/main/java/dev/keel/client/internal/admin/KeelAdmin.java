package dev.keel.client.internal.admin;

import dev.keel.client.Admin;
import dev.keel.client.DrainProgress;
import dev.keel.client.GroupInfo;
import dev.keel.client.TopicInfo;
import dev.keel.client.TopicLag;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.common.TopicSize;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicDescription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The {@link Admin}: {@link ClusterAdmin} with placement and protocol details left out. */
public final class KeelAdmin implements Admin {
  private final ClusterAdmin admin;

  public KeelAdmin(ClusterAdmin admin) {
    this.admin = admin;
  }

  @Override
  public CompletableFuture<TopicInfo> createTopic(String topic, TopicSettings settings) {
    return admin.createTopic(topic, settings).thenApply(KeelAdmin::topicInfo);
  }

  @Override
  public CompletableFuture<TopicInfo> describeTopic(String topic) {
    return admin.describeTopic(topic).thenApply(KeelAdmin::topicInfo);
  }

  @Override
  public CompletableFuture<TopicSize> topicSize(String topic) {
    return admin.sizes().of(topic);
  }

  @Override
  public CompletableFuture<TopicInfo> alterTopic(
      String topic, UnaryOperator<TopicSettings> change) {
    return admin.alterTopic(topic, change).thenApply(KeelAdmin::topicInfo);
  }

  @Override
  public CompletableFuture<Done> deleteTopic(String topic) {
    return admin.deleteTopic(topic);
  }

  @Override
  public CompletableFuture<TopicInfo> split(String topic, Bytes key) {
    return admin.split(topic, key).thenApply(KeelAdmin::topicInfo);
  }

  @Override
  public CompletableFuture<TopicInfo> merge(String topic, Bytes key) {
    return admin.merge(topic, key).thenApply(KeelAdmin::topicInfo);
  }

  @Override
  public CompletableFuture<DrainProgress> drainBroker(String broker) {
    return admin.drains().drain(broker);
  }

  @Override
  public CompletableFuture<DrainProgress> removeBroker(String broker) {
    return admin.drains().remove(broker);
  }

  @Override
  public CompletableFuture<DrainProgress> cancelDrain(String broker) {
    return admin.drains().cancel(broker);
  }

  @Override
  public CompletableFuture<DrainProgress> describeDrain(String broker) {
    return admin.drains().describe(broker);
  }

  @Override
  public CompletableFuture<List<String>> listTopics() {
    return admin.listTopics();
  }

  @Override
  public CompletableFuture<List<String>> listGroups() {
    return admin.listGroups();
  }

  @Override
  public CompletableFuture<GroupInfo> describeGroup(String group) {
    return admin.describeGroup(group).thenApply(KeelAdmin::groupInfo);
  }

  @Override
  public CompletableFuture<Done> deleteGroup(String group) {
    return admin.deleteGroup(group);
  }

  @Override
  public CompletableFuture<Integer> splitFullestVnode() {
    return admin.splitFullestVnode();
  }

  @Override
  public CompletableFuture<Integer> splitAllVnodes() {
    return admin.splitAllVnodes();
  }

  private static TopicInfo topicInfo(TopicDescription topic) {
    return new TopicInfo(
        topic.name().value(), topic.settings(), topic.ranges().size(), topic.offline().size());
  }

  private static GroupInfo groupInfo(GroupStatus group) {
    return new GroupInfo(
        group.description().name().value(),
        group.description().members().size(),
        group.committed(),
        group.lag().records(),
        group.lag().millis(),
        group.lag().estimated(),
        group.topics().stream().map(KeelAdmin::topicLag).toList());
  }

  private static TopicLag topicLag(GroupStatus.InTopic each) {
    Lag lag = each.lag();
    return new TopicLag(
        each.topic().value(),
        each.members(),
        lag.records(),
        lag.millis(),
        lag.estimated(),
        lag.stopped());
  }
}
