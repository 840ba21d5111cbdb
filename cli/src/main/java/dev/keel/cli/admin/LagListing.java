package dev.keel.cli.admin;

import dev.keel.client.internal.admin.ClusterSearch;
import dev.keel.client.internal.admin.SearchPage;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchQuery;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The first groups of each state, so that many in one state hide none in another.
 *
 * @param unlisted how many more each state has, but for the groups that are ok
 */
record LagListing(SearchPage<GroupHit> page, Map<GroupState, Integer> unlisted) {
  /** Lists all states, unless {@code only} is given. */
  static LagListing fetch(ClusterSearch search, SearchQuery query, @Nullable GroupState only) {
    SearchPage<GroupHit> first = search.groups(query, null, only).join();
    if (first.hits().size() >= first.matches()) {
      return new LagListing(first, Map.of());
    }
    Map<GroupName, GroupHit> hits = new LinkedHashMap<>();
    first.hits().forEach(hit -> hits.put(hit.name(), hit));
    Map<GroupState, CompletableFuture<SearchPage<GroupHit>>> searches =
        new EnumMap<>(GroupState.class);
    for (GroupState state : only == null ? EnumSet.allOf(GroupState.class) : EnumSet.of(only)) {
      searches.put(state, search.groups(query, null, state));
    }
    Map<GroupState, Integer> unlisted = new EnumMap<>(GroupState.class);
    searches.forEach(
        (state, answer) -> {
          SearchPage<GroupHit> page = answer.join();
          page.hits().forEach(hit -> hits.put(hit.name(), hit));
          if (state != GroupState.OK && page.matches() > page.hits().size()) {
            unlisted.put(state, page.matches() - page.hits().size());
          }
        });
    List<GroupHit> sorted =
        hits.values().stream().sorted(Comparator.comparing(GroupHit::sortKey)).toList();
    return new LagListing(
        new SearchPage<>(sorted, first.matches(), first.unsampled(), first.unavailableVnodes()),
        unlisted);
  }
}
