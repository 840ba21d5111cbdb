package dev.keel.client.internal.admin;

import dev.keel.protocol.search.SearchHit;
import java.util.List;

/**
 * One page of a search across all vnodes.
 *
 * @param matches on all pages together
 * @param unsampled how many of the matches are groups whose lag is not known
 * @param unavailableVnodes how many did not answer, so that their topics or groups are missing
 */
public record SearchPage<T extends SearchHit>(
    List<T> hits, int matches, int unsampled, int unavailableVnodes) {}
