package dev.keel.protocol.search;

import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group in a search's answer.
 *
 * @param firstTopics at most {@link #TOPICS_NAMED} of its {@code topics}
 * @param lag null if its coordinator has no recent sample, or the caller may not see all its topics
 */
public record GroupHit(
    GroupName name,
    BrokerId coordinator,
    int members,
    int topics,
    List<TopicName> firstTopics,
    @Nullable SampledLag lag)
    implements SearchHit {
  public static final int TOPICS_NAMED = 3;

  /**
   * A group's lag in all its topics, as it was measured {@code ageMillis} ago.
   *
   * @param topic the one that gives the group its state
   * @param urgency orders the groups. It is 0 for one that has no lag, and otherwise above 1
   */
  public record SampledLag(
      Lag value, long ageMillis, GroupState state, TopicName topic, long urgency) {}

  /** A group with no sample comes after those that lag, and before those that do not. */
  @Override
  public SortKey sortKey() {
    return new SortKey(lag == null ? 1 : lag.urgency(), name.value());
  }
}
