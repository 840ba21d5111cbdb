package dev.keel.gateway.api;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.ClusterJson;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The endpoints for cluster status and vnode splits, and for liveness and readiness probes. */
record ClusterEndpoints(ClusterAdmin admin) {
  PendingResponse describe() {
    return PendingResponse.reading(admin.clusterStatus().thenApply(ClusterJson::of));
  }

  PendingResponse splitVnode(RoutedRequest request) {
    boolean all = RequestFields.ofBody(request, "all").flag("all");
    CompletableFuture<Integer> split = all ? admin.splitAllVnodes() : admin.splitFullestVnode();
    return PendingResponse.changing(split.thenApply(vnodes -> Map.of("vnodes", vnodes)));
  }

  PendingResponse live() {
    return PendingResponse.reading(CompletableFuture.completedFuture(Map.of("live", true)));
  }

  PendingResponse ready() {
    return PendingResponse.reading(admin.isServing().thenApply(ClusterEndpoints::readiness));
  }

  private static Map<String, Boolean> readiness(boolean serving) {
    if (!serving) {
      throw KeelException.refused(
          ErrorCode.UNAVAILABLE,
          "Some vnodes have no leader: check that a majority of brokers is up.");
    }
    return Map.of("ready", true);
  }
}
