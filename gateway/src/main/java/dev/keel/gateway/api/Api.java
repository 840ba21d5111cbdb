package dev.keel.gateway.api;

import dev.keel.client.KeelClient;
import dev.keel.gateway.http.Request;
import dev.keel.gateway.http.Route;
import dev.keel.gateway.http.Work;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.KeelException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Every call, in one table. */
public final class Api {
  private static final String TOPIC = "/v1/topics/{topic}";
  private static final String GROUP = "/v1/groups/{group}";
  private static final String MEMBER = GROUP + "/members/{member}";

  private Api() {}

  /** The routes, all of which must be served on {@code thread}. */
  public static List<Route> routes(KeelClient client, BooleanSupplier inMinority, Executor thread) {
    TopicCalls topics = new TopicCalls(client.admin());
    Publishing publishing = new Publishing(client, thread);
    Reading reading = new Reading(client);
    GroupAdminCalls groups = new GroupAdminCalls(client.admin());
    MemberCalls members = new MemberCalls(client.groupCalls());
    ClusterCalls cluster = new ClusterCalls(client.admin());
    return indexed(
        List.of(
            bare("GET", "/v1/topics", request -> topics.list()),
            withBody("PUT", TOPIC, topics::put),
            bare("GET", TOPIC, topics::describe),
            bare("DELETE", TOPIC, topics::delete),
            unless(inMinority, withBody("POST", TOPIC + "/records", publishing::publish)),
            new Route("GET", TOPIC + "/records", reading::read),
            withBody("POST", TOPIC + "/split", topics::split),
            withBody("POST", TOPIC + "/merge", topics::merge),
            withBody("POST", TOPIC + "/revive", topics::revive),
            bare("GET", "/v1/groups", request -> groups.list()),
            bare("GET", GROUP, groups::describe),
            bare("DELETE", GROUP, groups::delete),
            unless(inMinority, withBody("POST", GROUP + "/members", members::join)),
            unless(inMinority, bare("POST", MEMBER + "/heartbeat", members::heartbeat)),
            withBody("POST", MEMBER + "/fetch", members::fetch),
            unless(inMinority, withBody("POST", MEMBER + "/commit", members::commit)),
            bare("DELETE", MEMBER, members::leave),
            bare("GET", "/v1/cluster", request -> cluster.describe()),
            new Route("GET", "/health/live", request -> cluster.live()),
            unless(inMinority, new Route("GET", "/health/ready", request -> cluster.ready()))));
  }

  /** A call that takes its fields from the body, and so none from the query. */
  private static Route withBody(String method, String path, Function<Request, Work> handler) {
    return new Route(
        method,
        path,
        request -> {
          Fields.ofQuery(request);
          return handler.apply(request);
        });
  }

  /** A call that takes no fields at all. */
  private static Route bare(String method, String path, Function<Request, Work> handler) {
    return withBody(
        method,
        path,
        request -> {
          Fields.ofBody(request);
          return handler.apply(request);
        });
  }

  /** A caller can try another broker sooner than this one's client would give up. */
  private static Route unless(BooleanSupplier inMinority, Route route) {
    return new Route(
        route.method(),
        route.path(),
        request -> {
          if (inMinority.getAsBoolean()) {
            throw new KeelException(Failure.MINORITY);
          }
          return route.handler().apply(request);
        });
  }

  private static List<Route> indexed(List<Route> calls) {
    var index = Map.of("calls", calls.stream().map(Route::toString).toList());
    Route root =
        new Route("GET", "/", request -> Work.reading(CompletableFuture.completedFuture(index)));
    return Stream.concat(calls.stream(), Stream.of(root)).toList();
  }
}
