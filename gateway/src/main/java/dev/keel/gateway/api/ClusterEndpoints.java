package dev.keel.gateway.api;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.protocol.result.Failure;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The endpoints for cluster status and vnode splits, and for liveness and readiness probes. */
record ClusterEndpoints(ClusterAdmin admin, Supplier<Optional<Failure>> whyNotReady) {
  PendingResponse describe() {
    return PendingResponse.reading(admin.clusterStatus().thenApply(ClusterJson::of));
  }

  PendingResponse splitVnode(RoutedRequest request) {
    boolean all = RequestFields.ofBody(request, "all").flag("all");
    CompletableFuture<Integer> split = all ? admin.splitAllVnodes() : admin.splitFullestVnode();
    return PendingResponse.changing(split.thenApply(vnodes -> Map.of("vnodes", vnodes)));
  }

  PendingResponse live() {
    if (whyNotReady.get().equals(Optional.of(Failure.STUCK))) {
      throw Failure.STUCK.toException();
    }
    return PendingResponse.reading(CompletableFuture.completedFuture(Map.of("live", true)));
  }

  PendingResponse ready() {
    Optional<Failure> obstacle = whyNotReady.get();
    if (obstacle.isPresent()) {
      throw obstacle.get().toException();
    }
    return PendingResponse.reading(CompletableFuture.completedFuture(Map.of("ready", true)));
  }
}
