package dev.keel.broker.access;

import dev.keel.protocol.access.NamePattern;
import dev.keel.protocol.access.ResourceType;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.access.Principal;
import java.util.List;

/** Narrows listings and searches to the topics, or the groups, that a caller may describe. */
record VisibleNames(List<NamePattern> patterns) {
  static VisibleNames of(Principal caller, ResourceType type) {
    return new VisibleNames(caller.visible(type));
  }

  VnodeRequest.Listing filter(VnodeRequest.Listing listing) {
    return new VnodeRequest.Listing(listing.names().stream().filter(this::contains).toList());
  }

  /**
   * A caller that sees all keeps its own scope, which is how a gateway searches for its callers.
   */
  SearchQuery narrow(SearchQuery query) {
    return patterns.contains(NamePattern.ALL) ? query : query.within(patterns);
  }

  /** Leaves other topics, and the lag in them, out of a search for groups. */
  SearchQuery narrowShownTopics(SearchQuery query) {
    return patterns.contains(NamePattern.ALL) ? query : query.showingTopics(patterns);
  }

  private boolean contains(String name) {
    return NamePattern.anyMatches(patterns, name);
  }
}
