package dev.keel.client.internal.admin;

import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import java.util.List;

/**
 * A consumer group's description, committed cursor and lag.
 *
 * @param committed the committed cursor, from which a reader or another group may start
 */
public record GroupStatus(
    GroupDescription description, DecodedCursor committed, List<GroupStatus.InTopic> topics) {
  /** The group's lag in one topic, and how many of its members read that. */
  public record InTopic(TopicName topic, int members, Lag lag) {}

  public BrokerId coordinator() {
    return description.coordinatorName();
  }

  /** In all its topics together. */
  public Lag lag() {
    return topics.stream().map(InTopic::lag).reduce(Lag.NONE, Lag::plus);
  }
}
