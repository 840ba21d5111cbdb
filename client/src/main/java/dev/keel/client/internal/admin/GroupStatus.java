package dev.keel.client.internal.admin;

import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.topic.Lag;

/**
 * A consumer group's description, committed cursor and lag.
 *
 * @param committed the committed cursor, from which a reader or another group may start
 */
public record GroupStatus(GroupDescription description, DecodedCursor committed, Lag lag) {
  public BrokerId coordinator() {
    return description.coordinatorName();
  }
}
