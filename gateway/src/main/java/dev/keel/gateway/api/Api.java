package dev.keel.gateway.api;

import dev.keel.client.KeelClient;
import dev.keel.gateway.http.Route;
import java.util.List;

/** Every call, in one table. */
public final class Api {
  private Api() {}

  public static List<Route> routes(KeelClient client) {
    ClusterCalls cluster = new ClusterCalls(client.admin());
    return List.of(
        new Route("GET", "/v1/cluster", request -> cluster.describe()),
        new Route("GET", "/health/live", request -> cluster.live()),
        new Route("GET", "/health/ready", request -> cluster.ready()));
  }
}
