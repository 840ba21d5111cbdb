package dev.keel.gateway.api;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.GroupJson;
import java.util.Map;

/** Lists, describes and deletes groups. */
record GroupAdminEndpoints(ClusterAdmin admin) {
  PendingResponse list(RoutedRequest request) {
    return PendingResponse.reading(
        new ScopedListings(admin, request.caller())
            .groups()
            .thenApply(names -> Map.of("groups", names)));
  }

  PendingResponse describe(RoutedRequest request) {
    return PendingResponse.reading(
        new ScopedListings(admin, request.caller())
            .describeGroup(request.name("group"))
            .thenApply(GroupJson::of));
  }

  PendingResponse delete(RoutedRequest request) {
    return PendingResponse.changing(
        admin.deleteGroup(request.name("group")).thenApply(done -> Map.of()));
  }
}
