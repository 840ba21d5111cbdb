package dev.keel.gateway.api;

import dev.keel.client.admin.Admin;
import dev.keel.gateway.http.Request;
import dev.keel.gateway.http.Work;
import dev.keel.gateway.json.GroupJson;
import java.util.Map;

/** Lists, describes and deletes groups. */
record GroupAdminCalls(Admin admin) {
  Work list() {
    return Work.reading(admin.listGroups().thenApply(names -> Map.of("groups", names)));
  }

  Work describe(Request request) {
    return Work.reading(admin.describeGroup(request.name("group")).thenApply(GroupJson::of));
  }

  Work delete(Request request) {
    return Work.changing(admin.deleteGroup(request.name("group")).thenApply(done -> Map.of()));
  }
}
