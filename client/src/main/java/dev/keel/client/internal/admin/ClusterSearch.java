package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchHit;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.TopicHit;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeRequest.SearchGroups;
import dev.keel.protocol.wire.VnodeRequest.SearchTopics;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Searches the topics or the groups. Each vnode sends its own first page, and those are merged. A
 * vnode with no leader is left out, so that the rest can be seen during an outage.
 */
public final class ClusterSearch {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ClientSession session;

  ClusterSearch(ClientSession session) {
    this.session = session;
  }

  /** The busiest come first. */
  public CompletableFuture<SearchPage<TopicHit>> topics(SearchQuery query) {
    return search(
        query,
        (vnode, lastHash) -> new SearchTopics(vnode, lastHash, query),
        found -> new SearchPage<>(found.page(), found.matches(), 0, 0));
  }

  /** The most urgent come first. With a {@code topic}, only groups that read it match. */
  public CompletableFuture<SearchPage<GroupHit>> groups(
      SearchQuery query, @Nullable TopicName topic) {
    return groups(query, topic, null);
  }

  /** With a {@code state}, only the groups that are in it match. */
  public CompletableFuture<SearchPage<GroupHit>> groups(
      SearchQuery query, @Nullable TopicName topic, @Nullable GroupState state) {
    return search(
        query,
        (vnode, lastHash) -> new SearchGroups(vnode, lastHash, query, topic, state),
        found -> new SearchPage<>(found.page(), found.matches(), found.unsampled(), 0));
  }

  private <R, T extends SearchHit> CompletableFuture<SearchPage<T>> search(
      SearchQuery query,
      BiFunction<VnodeId, Long, VnodeRequest<R>> request,
      Function<R, SearchPage<T>> toPage) {
    return session.submit(
        done ->
            session.freshView(
                done.delegateFailure(
                    view -> {
                      Ring ring = view.map().ring();
                      Gather.<Vnode, R>each(
                          ring.vnodes(),
                          (vnode, found) ->
                              session.call(
                                  request.apply(vnode.id(), ring.lastHashOf(vnode)),
                                  TIMEOUT,
                                  found),
                          results ->
                              done.complete(
                                  Gather.valuesUnlessDenied(results)
                                      .map(
                                          pages ->
                                              merge(
                                                  query,
                                                  pages.stream().map(toPage).toList(),
                                                  results.size()))));
                    })));
  }

  /** A parent that answered just before its split has its child's hits too. */
  private static <T extends SearchHit> SearchPage<T> merge(
      SearchQuery query, List<SearchPage<T>> pages, int vnodes) {
    Map<String, T> byName = new LinkedHashMap<>();
    pages.forEach(page -> page.hits().forEach(hit -> byName.put(hit.sortKey().name(), hit)));
    return new SearchPage<>(
        query.pageOf(byName.values().stream()),
        pages.stream().mapToInt(SearchPage::matches).sum(),
        pages.stream().mapToInt(SearchPage::unsampled).sum(),
        vnodes - pages.size());
  }
}
