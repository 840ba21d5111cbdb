package dev.keel.gateway.json;

import dev.keel.client.internal.admin.SearchPage;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.TopicHit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a search for topics, as JSON. */
public record TopicSearchJson(
    List<Hit> hits, int matches, int unavailableVnodes, @Nullable String next) {
  /** A topic. A retention of 0 is no limit. */
  public record Hit(
      String name,
      int ranges,
      long recordsPerSecond,
      long sealedBytes,
      long retentionMs,
      long retentionBytes,
      boolean offline) {
    static Hit of(TopicHit hit) {
      return new Hit(
          hit.name().value(),
          hit.ranges(),
          hit.recordsPerSecond(),
          hit.sealedBytes(),
          hit.retentionMillis(),
          hit.retentionBytes(),
          hit.offline());
    }
  }

  public static TopicSearchJson of(SearchPage<TopicHit> page, SearchQuery query) {
    return new TopicSearchJson(
        page.hits().stream().map(Hit::of).toList(),
        page.matches(),
        page.unavailableVnodes(),
        PageTokens.following(page, query));
  }
}
