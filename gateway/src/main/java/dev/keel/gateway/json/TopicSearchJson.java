package dev.keel.gateway.json;

import dev.keel.client.internal.admin.SearchPage;
import dev.keel.common.TopicSize;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.TopicHit;
import java.util.List;
import java.util.stream.IntStream;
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
      long bytes,
      boolean bytesEstimated,
      long retentionMs,
      long retentionBytes,
      boolean offline) {
    static Hit of(TopicHit hit, TopicSize size) {
      return new Hit(
          hit.name().value(),
          hit.ranges(),
          hit.recordsPerSecond(),
          hit.sealedBytes(),
          size.bytes(),
          size.estimated(),
          hit.retentionMillis(),
          hit.retentionBytes(),
          hit.offline());
    }
  }

  /** {@code sizes} are those of the hits, in their order. */
  public static TopicSearchJson of(
      SearchPage<TopicHit> page, List<TopicSize> sizes, SearchQuery query) {
    return new TopicSearchJson(
        IntStream.range(0, sizes.size())
            .mapToObj(i -> Hit.of(page.hits().get(i), sizes.get(i)))
            .toList(),
        page.matches(),
        page.unavailableVnodes(),
        PageTokens.following(page, query));
  }
}
