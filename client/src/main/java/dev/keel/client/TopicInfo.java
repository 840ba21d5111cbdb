package dev.keel.client;

import dev.keel.common.TopicSettings;

/**
 * A topic's settings and size.
 *
 * @param ranges how many key ranges the topic has now
 * @param offlineRanges how many ranges have lost a majority of their replicas, and wait for an
 *     operator
 */
public record TopicInfo(String name, TopicSettings settings, int ranges, int offlineRanges) {}
