package dev.keel.lab.cluster.traffic;

import dev.keel.common.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.SequencedMap;

/**
 * The topics, groups, record contents and rates of the random traffic.
 *
 * @param topics those that last to the end, with their first settings
 * @param burstGap the mean time between one feed's bursts
 * @param adminGap the mean time between the operator's splits, merges and descriptions
 * @param pollsInAStay how long a member stays, on average, before it leaves and joins again
 * @param deletes whether one more topic, and one more group, are deleted and made again
 */
public record TrafficMix(
    SequencedMap<String, TopicSettings> topics,
    RecordContents recordContents,
    List<String> groups,
    Duration burstGap,
    Duration adminGap,
    int pollsInAStay,
    boolean deletes) {
  public String recreatedTopic() {
    return topics.firstEntry().getKey() + "-recreated";
  }
}
