package dev.keel.protocol.search;

/** A topic or a group that a search has found. */
public interface SearchHit {
  SortKey sortKey();
}
