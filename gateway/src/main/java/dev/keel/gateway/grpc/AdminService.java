package dev.keel.gateway.grpc;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.gateway.api.ScopedListings;
import dev.keel.gateway.json.GroupJson;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.runtime.access.Principal;
import io.grpc.ServerServiceDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.v1.AdminGrpc;
import keel.v1.Empty;
import keel.v1.Group;
import keel.v1.Name;
import keel.v1.Names;
import keel.v1.Topic;
import keel.v1.TopicLag;
import keel.v1.TopicSize;

/** The {@code Admin} service. */
record AdminService(ClusterAdmin admin) {
  ServerServiceDefinition bind(CallResources resources) {
    return new ServiceBinder(AdminGrpc.getServiceDescriptor(), resources)
        .changingAs(
            AdminGrpc.getCreateTopicMethod(),
            Topic.parser(),
            RpcAccess.topic(Right.ADMIN, Topic::getName),
            caller -> topic -> create(topic, caller))
        .changing(
            AdminGrpc.getAlterTopicMethod(),
            Topic.parser(),
            RpcAccess.topic(Right.ADMIN, Topic::getName),
            this::alter)
        .reading(
            AdminGrpc.getDescribeTopicMethod(),
            Name.parser(),
            RpcAccess.topic(Right.DESCRIBE, Name::getName),
            caller -> name -> admin.describeTopic(name.getName()).thenApply(AdminService::topicOf))
        .reading(
            AdminGrpc.getMeasureTopicMethod(),
            Name.parser(),
            RpcAccess.topic(Right.DESCRIBE, Name::getName),
            caller -> this::size)
        .changing(
            AdminGrpc.getDeleteTopicMethod(),
            Name.parser(),
            RpcAccess.topic(Right.ADMIN, Name::getName),
            name -> empty(admin.deleteTopic(name.getName())))
        .reading(
            AdminGrpc.getListTopicsMethod(),
            Empty.parser(),
            RpcAccess.anyToken(),
            caller -> all -> names(new ScopedListings(admin, caller).topics()))
        .reading(
            AdminGrpc.getDescribeGroupMethod(),
            Name.parser(),
            RpcAccess.group(Right.DESCRIBE, Name::getName),
            caller ->
                name ->
                    new ScopedListings(admin, caller)
                        .describeGroup(name.getName())
                        .thenApply(AdminService::groupOf))
        .changing(
            AdminGrpc.getDeleteGroupMethod(),
            Name.parser(),
            RpcAccess.group(Right.ADMIN, Name::getName),
            name -> empty(admin.deleteGroup(name.getName())))
        .reading(
            AdminGrpc.getListGroupsMethod(),
            Empty.parser(),
            RpcAccess.anyToken(),
            caller -> all -> names(new ScopedListings(admin, caller).groups()))
        .build();
  }

  private CompletableFuture<Topic> create(Topic topic, Principal caller) {
    return admin
        .createTopic(topic.getName(), changed(TopicSettings.DEFAULT, topic), caller.owner())
        .thenApply(AdminService::topicOf);
  }

  private CompletableFuture<Topic> alter(Topic topic) {
    changed(TopicSettings.DEFAULT, topic); // Refuses a bad setting here, not on the client's loop.
    return admin
        .alterTopic(topic.getName(), old -> changed(old, topic))
        .thenApply(AdminService::topicOf);
  }

  private CompletableFuture<TopicSize> size(Name topic) {
    return admin
        .sizes()
        .of(topic.getName())
        .thenApply(
            size ->
                TopicSize.newBuilder()
                    .setBytes(size.bytes())
                    .setEstimated(size.estimated())
                    .build());
  }

  private static TopicSettings changed(TopicSettings old, Topic given) {
    return new TopicSettings(
        given.hasMinRanges() ? given.getMinRanges() : old.minRanges(),
        given.hasRetentionMs() ? given.getRetentionMs() : old.retentionMillis(),
        given.hasRetentionBytes() ? given.getRetentionBytes() : old.retentionBytes(),
        given.hasSegmentBytes() ? given.getSegmentBytes() : old.segmentBytes(),
        given.hasSegmentMs() ? given.getSegmentMs() : old.segmentMillis());
  }

  private static Topic topicOf(TopicDescription topic) {
    TopicSettings settings = topic.settings();
    return Topic.newBuilder()
        .setName(topic.name().value())
        .setId(Long.toHexString(topic.id().value()))
        .setWholeRecords(true)
        .setMinRanges(settings.minRanges())
        .setRetentionMs(settings.retentionMillis())
        .setRetentionBytes(settings.retentionBytes())
        .setSegmentBytes(settings.segmentBytes())
        .setSegmentMs(settings.segmentMillis())
        .build();
  }

  private static Group groupOf(GroupStatus status) {
    GroupJson group = GroupJson.of(status);
    return Group.newBuilder()
        .setName(group.name())
        .addAllTopics(group.topics())
        .addAllMembers(group.members().stream().map(GroupJson.MemberJson::id).toList())
        .setCursor(group.cursor())
        .setLagRecords(status.lag().records())
        .setLagMs(status.lag().millis())
        .setLagEstimated(status.lag().estimated())
        .addAllTopicLags(status.topics().stream().map(AdminService::lagOf).toList())
        .build();
  }

  private static TopicLag lagOf(GroupStatus.InTopic each) {
    return TopicLag.newBuilder()
        .setTopic(each.topic().value())
        .setMembers(each.members())
        .setRecords(each.lag().records())
        .setMs(each.lag().millis())
        .setEstimated(each.lag().estimated())
        .setStopped(each.lag().stopped())
        .build();
  }

  private static CompletableFuture<Empty> empty(CompletableFuture<Done> done) {
    return done.thenApply(any -> Empty.getDefaultInstance());
  }

  private static CompletableFuture<Names> names(CompletableFuture<List<String>> listed) {
    return listed.thenApply(names -> Names.newBuilder().addAllNames(names).build());
  }
}
