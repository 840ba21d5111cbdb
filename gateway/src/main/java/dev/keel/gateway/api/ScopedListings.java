package dev.keel.gateway.api;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.ResourceType;
import dev.keel.protocol.access.Right;
import dev.keel.runtime.access.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The topics and groups that one caller may describe. */
public record ScopedListings(ClusterAdmin admin, Principal caller) {
  public CompletableFuture<List<String>> topics() {
    return admin.listTopics().thenApply(names -> among(ResourceType.TOPIC, names));
  }

  public CompletableFuture<List<String>> groups() {
    return admin.listGroups().thenApply(names -> among(ResourceType.GROUP, names));
  }

  /** The group's other topics are left out, of its cursor and its lag too. */
  public CompletableFuture<GroupStatus> describeGroup(String group) {
    return admin.describeGroup(
        group, topic -> caller.may(Permission.topic(Right.DESCRIBE, topic.value())));
  }

  private List<String> among(ResourceType type, List<String> names) {
    return names.stream()
        .filter(name -> caller.may(new Permission(Right.DESCRIBE, type, name)))
        .toList();
  }
}
