package dev.keel.client.internal.group;

import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import org.jspecify.annotations.Nullable;

/** Says whether the caller for whom a gateway fetches may read a topic of its assignment. */
@FunctionalInterface
public interface TopicAuthorizer {
  TopicAuthorizer ALLOW_ALL = topic -> null;

  /** Null if it may. It is called on the client's loop. */
  @Nullable Failure refusalOf(TopicName topic);
}
