package dev.keel.gateway.api;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.ActivityJson;
import dev.keel.gateway.json.RevivalJson;
import dev.keel.gateway.json.TopicJson;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The endpoints that create, alter, describe and delete topics. */
record TopicEndpoints(ClusterAdmin admin) {
  private static final long DEFAULT_WINDOW_MILLIS = 300_000;

  PendingResponse list(RoutedRequest request) {
    return PendingResponse.reading(
        new ScopedListings(admin, request.caller())
            .topics()
            .thenApply(names -> Map.of("topics", names)));
  }

  /** Creates the topic, or changes just the settings that are given. */
  PendingResponse put(RoutedRequest request) {
    String topic = nameIn(request);
    RequestFields given =
        RequestFields.ofBody(
            request, "minRanges", "retentionMs", "retentionBytes", "segmentBytes", "segmentMs");
    CompletableFuture<TopicDescription> created =
        admin.createTopic(topic, changed(TopicSettings.DEFAULT, given), request.caller().owner());
    return PendingResponse.changing(
        toJson(
            created.exceptionallyCompose(
                thrown ->
                    thrown.getCause() instanceof KeelException e && e.code() == ErrorCode.CONFLICT
                        ? alter(topic, given, e).exceptionally(later -> failAfter(e, later))
                        : created)));
  }

  PendingResponse describe(RoutedRequest request) {
    return PendingResponse.reading(toJson(admin.describeTopic(nameIn(request))));
  }

  PendingResponse activity(RoutedRequest request) {
    long window =
        RequestFields.ofQuery(request, "windowMs").number("windowMs").orElse(DEFAULT_WINDOW_MILLIS);
    return PendingResponse.reading(
        admin
            .measureActivity(nameIn(request), window)
            .thenCompose(
                activity ->
                    admin
                        .viewFor(activity.activeSegments())
                        .thenApply(view -> ActivityJson.of(activity, view))));
  }

  PendingResponse delete(RoutedRequest request) {
    return PendingResponse.changing(admin.deleteTopic(nameIn(request)).thenApply(done -> Map.of()));
  }

  PendingResponse split(RoutedRequest request) {
    return PendingResponse.changing(toJson(admin.split(nameIn(request), keyIn(request))));
  }

  PendingResponse merge(RoutedRequest request) {
    return PendingResponse.changing(toJson(admin.merge(nameIn(request), keyIn(request))));
  }

  PendingResponse revive(RoutedRequest request) {
    RequestFields given = RequestFields.ofBody(request, "acceptLoss");
    if (!given.flag("acceptLoss")) {
      throw given.bad(
          "acceptLoss", "must be true, since records that only the lost replicas had will be lost");
    }
    return PendingResponse.changing(admin.reviveTopic(nameIn(request)).thenApply(RevivalJson::of));
  }

  static String nameIn(RoutedRequest request) {
    return new TopicName(request.name("topic")).value();
  }

  private static Bytes keyIn(RoutedRequest request) {
    return RequestFields.ofBody(request, "key", "keyBase64").bytes("key");
  }

  /**
   * Writes nothing if nothing would change. Nor does it if {@code creating} may have worked, since
   * the other settings may then come from a later change.
   */
  private CompletableFuture<TopicDescription> alter(
      String topic, RequestFields given, KeelException creating) {
    return admin
        .describeTopic(topic)
        .thenCompose(
            found ->
                changed(found.settings(), given).equals(found.settings())
                    ? CompletableFuture.completedFuture(found)
                    : Failure.of(creating).isRefusal()
                        ? admin.alterTopic(topic, settings -> changed(settings, given))
                        : CompletableFuture.failedFuture(creating));
  }

  /** If the attempt to create it may have worked, the request as a whole was not refused. */
  private static TopicDescription failAfter(KeelException creating, Throwable altering) {
    if (altering.getCause() instanceof KeelException known) {
      if (!Failure.of(creating).isRefusal()) {
        throw Failure.of(known).withOutcome(Outcome.UNKNOWN).toException();
      } else if (known.code() == ErrorCode.NO_SUCH_TOPIC) {
        throw creating; // The conflict was not with a topic that exists.
      }
    }
    throw new CompletionException(altering);
  }

  private static TopicSettings changed(TopicSettings old, RequestFields given) {
    return new TopicSettings(
        given
            .number("minRanges")
            .map(count -> Math.clamp(count, 0, Integer.MAX_VALUE))
            .orElse(old.minRanges()),
        given.number("retentionMs").orElse(old.retentionMillis()),
        given.number("retentionBytes").orElse(old.retentionBytes()),
        given.number("segmentBytes").orElse(old.segmentBytes()),
        given.number("segmentMs").orElse(old.segmentMillis()));
  }

  private CompletableFuture<TopicJson> toJson(CompletableFuture<TopicDescription> described) {
    return described.thenCompose(
        topic ->
            admin
                .viewFor(topic)
                .thenCombine(
                    admin.sizes().orSealed(topic.name(), topic.sealedBytes()),
                    (view, size) -> TopicJson.of(topic, size, view)));
  }
}
