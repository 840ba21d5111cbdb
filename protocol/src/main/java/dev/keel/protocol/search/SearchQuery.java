package dev.keel.protocol.search;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.NamePattern;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of the topics or groups whose names contain a text.
 *
 * @param after the last hit of the previous page
 * @param scope if set, only names that fit one of these patterns match
 * @param topicScope if set, a group's hit tells only of the topics that fit one of these
 */
public record SearchQuery(
    String text,
    SortKey after,
    int limit,
    @Nullable List<NamePattern> scope,
    @Nullable List<NamePattern> topicScope) {
  public static final int MAX_LIMIT = 500;

  public SearchQuery {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "Give a limit from 1 to " + MAX_LIMIT + ".");
    }
    if (Stream.of(scope, topicScope)
        .anyMatch(patterns -> patterns != null && patterns.size() > AccessPolicy.MAX_RULES)) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "A search's scope has too many patterns.");
    }
  }

  public SearchQuery(String text, SortKey after, int limit) {
    this(text, after, limit, null, null);
  }

  /** The same search, among only the names that a caller may see. */
  public SearchQuery within(List<NamePattern> visible) {
    return new SearchQuery(text, after, limit, visible, topicScope);
  }

  /** The same search for groups, by a caller who may see only these topics. */
  public SearchQuery showingTopics(List<NamePattern> visible) {
    return new SearchQuery(text, after, limit, scope, visible);
  }

  public boolean showsTopic(String topic) {
    return topicScope == null || NamePattern.anyMatches(topicScope, topic);
  }

  /** The text's case is ignored. */
  public boolean matches(String name) {
    if (scope != null && !NamePattern.anyMatches(scope, name)) {
      return false;
    }
    for (int offset = 0; offset + text.length() <= name.length(); offset++) {
      if (name.regionMatches(true, offset, text, 0, text.length())) {
        return true;
      }
    }
    return false;
  }

  /** The hits that belong on the page, in order. It keeps no more than a page in memory. */
  public <T extends SearchHit> List<T> pageOf(Stream<T> hits) {
    Comparator<T> order = Comparator.comparing(SearchHit::sortKey);
    PriorityQueue<T> lastFirst = new PriorityQueue<>(order.reversed());
    hits.filter(hit -> hit.sortKey().compareTo(after) > 0)
        .forEach(
            hit -> {
              lastFirst.add(hit);
              if (lastFirst.size() > limit) {
                lastFirst.remove();
              }
            });
    return lastFirst.stream().sorted(order).toList();
  }
}
