package dev.keel.cli.admin;

import static java.util.stream.Collectors.joining;

import dev.keel.client.internal.admin.ClusterSearch;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.SearchPage;
import dev.keel.gateway.json.ClusterProblem;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import java.util.List;

/**
 * Tells the reader of a cluster's status of the groups that missing records have stopped. They are
 * not among the cluster's own problems, since those hold back a rolling restart.
 */
final class StoppedGroups {
  private static final SearchQuery FIRST_FEW = new SearchQuery("", SortKey.FIRST, 5);

  private StoppedGroups() {}

  /** The search may neither delay the status in an outage, nor fail it. */
  static List<ClusterProblem> find(ClusterSearch search, ClusterStatus status) {
    if (!status.isServing()) {
      return List.of();
    }
    return search
        .groups(FIRST_FEW, null, GroupState.STOPPED)
        .thenApply(StoppedGroups::problemsOf)
        .exceptionally(
            failed ->
                List.of(
                    new ClusterProblem("The groups could not be checked.", "See keel group lag.")))
        .join();
  }

  private static List<ClusterProblem> problemsOf(SearchPage<GroupHit> page) {
    if (page.hits().isEmpty()) {
      return List.of();
    }
    int unnamed = page.matches() - page.hits().size();
    return List.of(
        new ClusterProblem(
            "Groups that are stopped, since records that they had not read have expired or may be lost: "
                + page.hits().stream().map(hit -> hit.name().value()).collect(joining(", "))
                + (unnamed > 0 ? " and " + unnamed + " more." : "."),
            "See keel group describe for each. This need not hold back a broker's restart."));
  }
}
