package dev.keel.gateway.api;

import dev.keel.client.internal.InternalClient;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.protocol.result.Failure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The route table of the HTTP API. Each route is also described in {@code openapi.yaml}. */
public final class HttpApi {
  private static final String TOPIC = "/v1/topics/{topic}";
  private static final String GROUP = "/v1/groups/{group}";
  private static final String BROKER = "/v1/brokers/{broker}";
  private static final String MEMBER = GROUP + "/members/{member}";

  private HttpApi() {}

  /** The routes, all of which must be served on {@code thread}. */
  public static List<HttpRoute> routes(
      InternalClient client,
      BooleanSupplier inMinority,
      Supplier<Optional<Failure>> whyNotReady,
      Executor thread,
      HttpRoute... brokerRoutes) {
    TopicEndpoints topics = new TopicEndpoints(client.clusterAdmin());
    PublishEndpoint publishEndpoint = new PublishEndpoint(client, thread);
    OpenApiEndpoint openApi = new OpenApiEndpoint();
    ReadEndpoint readEndpoint = new ReadEndpoint(client);
    GroupAdminEndpoints groups = new GroupAdminEndpoints(client.clusterAdmin());
    BrokerEndpoints brokers = new BrokerEndpoints(client.clusterAdmin().drains());
    MemberEndpoints members = new MemberEndpoints(client.groupCalls());
    ClusterEndpoints cluster = new ClusterEndpoints(client.clusterAdmin(), whyNotReady);
    SearchEndpoints search = new SearchEndpoints(client.clusterAdmin().search());
    return indexed(
        brokerRoutes,
        List.of(
            withoutFields("GET", "/v1/topics", request -> topics.list()),
            withBody("PUT", TOPIC, topics::put),
            withoutFields("GET", TOPIC, topics::describe),
            withoutFields("DELETE", TOPIC, topics::delete),
            refuseInMinority(
                inMinority, withBody("POST", TOPIC + "/records", publishEndpoint::publish)),
            new HttpRoute("GET", TOPIC + "/records", readEndpoint::read),
            new HttpRoute("GET", TOPIC + "/activity", topics::activity),
            withBody("POST", TOPIC + "/split", topics::split),
            withBody("POST", TOPIC + "/merge", topics::merge),
            withBody("POST", TOPIC + "/revive", topics::revive),
            withoutFields("GET", "/v1/groups", request -> groups.list()),
            withoutFields("GET", GROUP, groups::describe),
            withoutFields("DELETE", GROUP, groups::delete),
            refuseInMinority(inMinority, withBody("POST", GROUP + "/members", members::join)),
            refuseInMinority(
                inMinority, withoutFields("POST", MEMBER + "/heartbeat", members::heartbeat)),
            withBody("POST", MEMBER + "/fetch", members::fetch),
            refuseInMinority(inMinority, withBody("POST", MEMBER + "/commit", members::commit)),
            withoutFields("DELETE", MEMBER, members::leave),
            withoutFields("POST", BROKER + "/drain", brokers::drain),
            withoutFields("GET", BROKER + "/drain", brokers::describeDrain),
            withoutFields("DELETE", BROKER + "/drain", brokers::cancelDrain),
            withoutFields("DELETE", BROKER, brokers::remove),
            new HttpRoute("GET", "/v1/search/topics", search::topics),
            new HttpRoute("GET", "/v1/search/groups", search::groups),
            withoutFields("GET", "/v1/cluster", request -> cluster.describe()),
            refuseInMinority(
                inMinority, withBody("POST", "/v1/cluster/split-vnode", cluster::splitVnode)),
            new HttpRoute("GET", "/openapi.yaml", request -> openApi.describe()),
            new HttpRoute("GET", "/health/live", request -> cluster.live()),
            new HttpRoute("GET", "/health/ready", request -> cluster.ready())));
  }

  /** A call that takes its fields from the body, and so none from the query. */
  private static HttpRoute withBody(
      String method, String path, Function<RoutedRequest, PendingResponse> handler) {
    return new HttpRoute(
        method,
        path,
        request -> {
          RequestFields.ofQuery(request);
          return handler.apply(request);
        });
  }

  /** A call that takes no fields at all. */
  private static HttpRoute withoutFields(
      String method, String path, Function<RoutedRequest, PendingResponse> handler) {
    return withBody(
        method,
        path,
        request -> {
          RequestFields.ofBody(request);
          return handler.apply(request);
        });
  }

  /** Refuses at once in a minority, so that the HTTP client can try another broker. */
  private static HttpRoute refuseInMinority(BooleanSupplier inMinority, HttpRoute route) {
    return new HttpRoute(
        route.method(),
        route.path(),
        request -> {
          if (inMinority.getAsBoolean()) {
            throw Failure.MINORITY.toException();
          }
          return route.handler().apply(request);
        });
  }

  private static List<HttpRoute> indexed(HttpRoute[] brokerRoutes, List<HttpRoute> api) {
    List<HttpRoute> calls = Stream.concat(api.stream(), Stream.of(brokerRoutes)).toList();
    var index = Map.of("calls", calls.stream().map(HttpRoute::toString).toList());
    HttpRoute root =
        new HttpRoute(
            "GET",
            "/",
            request -> PendingResponse.reading(CompletableFuture.completedFuture(index)));
    return Stream.concat(calls.stream(), Stream.of(root)).toList();
  }
}
