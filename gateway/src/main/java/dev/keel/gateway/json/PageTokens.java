package dev.keel.gateway.json;

import dev.keel.client.internal.admin.SearchPage;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.search.SortKey;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A {@link SortKey} as text: one page's {@code next}, and the following page's {@code after}. */
public final class PageTokens {
  private PageTokens() {}

  /** Empty if the text is not a token. */
  public static Optional<SortKey> parse(String token) {
    if (!token.matches("\\d{1,18}:.+")) {
      return Optional.empty();
    }
    int colon = token.indexOf(':');
    return Optional.of(
        new SortKey(Long.parseLong(token, 0, colon, 10), token.substring(colon + 1)));
  }

  /** Null if the page is not full, and so is the last. */
  static @Nullable String following(SearchPage<?> page, SearchQuery query) {
    if (page.hits().size() < query.limit()) {
      return null;
    }
    SortKey last = page.hits().getLast().sortKey();
    return last.weight() + ":" + last.name();
  }
}
