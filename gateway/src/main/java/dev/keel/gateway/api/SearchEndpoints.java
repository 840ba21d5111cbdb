package dev.keel.gateway.api;

import dev.keel.client.internal.admin.ClusterSearch;
import dev.keel.client.internal.admin.TopicSizes;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.GroupSearchJson;
import dev.keel.gateway.json.PageTokens;
import dev.keel.gateway.json.TopicSearchJson;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.ResourceType;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import dev.keel.protocol.topic.TopicName;
import dev.keel.runtime.access.Principal;

/** Searches topics and groups, a page at a time. */
record SearchEndpoints(ClusterSearch search, TopicSizes sizes) {
  private static final long DEFAULT_LIMIT = 50;

  PendingResponse topics(RoutedRequest request) {
    SearchQuery query =
        queryIn(RequestFields.ofQuery(request, "text", "after", "limit"))
            .within(request.caller().visible(ResourceType.TOPIC));
    return PendingResponse.reading(
        search
            .topics(query)
            .thenCompose(
                page ->
                    sizes
                        .ofAll(page.hits())
                        .thenApply(all -> TopicSearchJson.of(page, all, query))));
  }

  PendingResponse groups(RoutedRequest request) {
    RequestFields fields =
        RequestFields.ofQuery(request, "text", "topic", "state", "after", "limit");
    Principal caller = request.caller();
    SearchQuery query =
        queryIn(fields)
            .within(caller.visible(ResourceType.GROUP))
            .showingTopics(caller.visible(ResourceType.TOPIC));
    TopicName topic = fields.text("topic").map(TopicName::new).orElse(null);
    GroupState state = fields.text("state").map(GroupState::parse).orElse(null);
    if (topic != null) {
      caller.require(Permission.topic(Right.DESCRIBE, topic.value()));
    }
    return PendingResponse.reading(
        search.groups(query, topic, state).thenApply(page -> GroupSearchJson.of(page, query)));
  }

  private static SearchQuery queryIn(RequestFields fields) {
    SortKey after =
        fields
            .text("after")
            .map(
                text ->
                    PageTokens.parse(text)
                        .orElseThrow(
                            () -> fields.bad("after", "must be the 'next' of an earlier page")))
            .orElse(SortKey.FIRST);
    long limit = Math.min(fields.number("limit").orElse(DEFAULT_LIMIT), SearchQuery.MAX_LIMIT);
    return new SearchQuery(fields.text("text").orElse(""), after, (int) limit);
  }
}
