package dev.keel.gateway.json;

import dev.keel.client.internal.admin.SearchPage;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a search for groups, as JSON. */
public record GroupSearchJson(
    List<Hit> hits, int matches, int unsampled, int unavailableVnodes, @Nullable String next) {
  /** A group. Its {@code lag} is left out if there is no recent sample. */
  public record Hit(
      String name,
      String coordinator,
      int members,
      int topics,
      List<String> firstTopics,
      GroupJson.@Nullable LagJson lag,
      @Nullable Long lagAgeMs,
      @Nullable String state,
      @Nullable String worstTopic) {
    static Hit of(GroupHit hit) {
      GroupHit.SampledLag lag = hit.lag();
      return new Hit(
          hit.name().value(),
          hit.coordinator().value(),
          hit.members(),
          hit.topics(),
          hit.firstTopics().stream().map(TopicName::value).toList(),
          lag == null ? null : GroupJson.LagJson.of(lag.value()),
          lag == null ? null : lag.ageMillis(),
          lag == null ? null : lag.state().label(),
          lag == null ? null : lag.topic().value());
    }
  }

  public static GroupSearchJson of(SearchPage<GroupHit> page, SearchQuery query) {
    return new GroupSearchJson(
        page.hits().stream().map(Hit::of).toList(),
        page.matches(),
        page.unsampled(),
        page.unavailableVnodes(),
        PageTokens.following(page, query));
  }
}
