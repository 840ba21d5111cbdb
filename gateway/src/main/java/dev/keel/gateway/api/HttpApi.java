package dev.keel.gateway.api;

import static dev.keel.gateway.http.RouteAccess.ANY_TOKEN;
import static dev.keel.gateway.http.RouteAccess.PUBLIC;
import static dev.keel.gateway.http.RouteAccess.cluster;
import static dev.keel.gateway.http.RouteAccess.group;
import static dev.keel.gateway.http.RouteAccess.topic;
import static dev.keel.protocol.access.Right.ADMIN;
import static dev.keel.protocol.access.Right.CONSUME;
import static dev.keel.protocol.access.Right.DESCRIBE;
import static dev.keel.protocol.access.Right.PRODUCE;

import dev.keel.client.internal.InternalClient;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RouteAccess;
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

/**
 * The route table of the HTTP API, with the right that each route needs. Each route is also
 * described in {@code openapi.yaml}.
 */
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
    ClusterEndpoints status = new ClusterEndpoints(client.clusterAdmin(), whyNotReady);
    SearchEndpoints search =
        new SearchEndpoints(client.clusterAdmin().search(), client.clusterAdmin().sizes());
    return indexed(
        brokerRoutes,
        List.of(
            withoutFields("GET", "/v1/topics", ANY_TOKEN, topics::list),
            withBody("PUT", TOPIC, topic(ADMIN), topics::put),
            withoutFields("GET", TOPIC, topic(DESCRIBE), topics::describe),
            withoutFields("DELETE", TOPIC, topic(ADMIN), topics::delete),
            refuseInMinority(
                inMinority,
                withBody("POST", TOPIC + "/records", topic(PRODUCE), publishEndpoint::publish)),
            new HttpRoute("GET", TOPIC + "/records", topic(CONSUME), readEndpoint::read),
            new HttpRoute("GET", TOPIC + "/activity", topic(DESCRIBE), topics::activity),
            withBody("POST", TOPIC + "/split", topic(ADMIN), topics::split),
            withBody("POST", TOPIC + "/merge", topic(ADMIN), topics::merge),
            withBody("POST", TOPIC + "/revive", topic(ADMIN), topics::revive),
            withoutFields("GET", "/v1/groups", ANY_TOKEN, groups::list),
            withoutFields("GET", GROUP, group(DESCRIBE), groups::describe),
            withoutFields("DELETE", GROUP, group(ADMIN), groups::delete),
            refuseInMinority(
                inMinority, withBody("POST", GROUP + "/members", group(CONSUME), members::join)),
            refuseInMinority(
                inMinority,
                withoutFields("POST", MEMBER + "/heartbeat", group(CONSUME), members::heartbeat)),
            withBody("POST", MEMBER + "/fetch", group(CONSUME), members::fetch),
            refuseInMinority(
                inMinority, withBody("POST", MEMBER + "/commit", group(CONSUME), members::commit)),
            withoutFields("DELETE", MEMBER, group(CONSUME), members::leave),
            withoutFields("POST", BROKER + "/drain", cluster(ADMIN), brokers::drain),
            withoutFields("GET", BROKER + "/drain", cluster(DESCRIBE), brokers::describeDrain),
            withoutFields("DELETE", BROKER + "/drain", cluster(ADMIN), brokers::cancelDrain),
            withoutFields("DELETE", BROKER, cluster(ADMIN), brokers::remove),
            new HttpRoute("GET", "/v1/search/topics", ANY_TOKEN, search::topics),
            new HttpRoute("GET", "/v1/search/groups", ANY_TOKEN, search::groups),
            withoutFields("GET", "/v1/cluster", cluster(DESCRIBE), request -> status.describe()),
            refuseInMinority(
                inMinority,
                withBody("POST", "/v1/cluster/split-vnode", cluster(ADMIN), status::splitVnode)),
            new HttpRoute("GET", "/openapi.yaml", PUBLIC, request -> openApi.describe()),
            new HttpRoute("GET", "/health/live", PUBLIC, request -> status.live()),
            new HttpRoute("GET", "/health/ready", PUBLIC, request -> status.ready())));
  }

  /** A call that takes its fields from the body, and so none from the query. */
  private static HttpRoute withBody(
      String method,
      String path,
      RouteAccess access,
      Function<RoutedRequest, PendingResponse> handler) {
    return new HttpRoute(
        method,
        path,
        access,
        request -> {
          RequestFields.ofQuery(request);
          return handler.apply(request);
        });
  }

  /** A call that takes no fields at all. */
  private static HttpRoute withoutFields(
      String method,
      String path,
      RouteAccess access,
      Function<RoutedRequest, PendingResponse> handler) {
    return withBody(
        method,
        path,
        access,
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
        route.access(),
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
            PUBLIC,
            request -> PendingResponse.reading(CompletableFuture.completedFuture(index)));
    return Stream.concat(calls.stream(), Stream.of(root)).toList();
  }
}
