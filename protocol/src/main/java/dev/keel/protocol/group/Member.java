package dev.keel.protocol.group;

import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group's member, with the keys (perhaps none) that it owns (perhaps of no keys) in each
 * topic that it subscribes to.
 */
public record Member(MemberId id, List<OwnedKeys> ownedKeys) {
  /** A member is expired after this long without a heartbeat. */
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A member is expired once it has gone on fetching for this long while it is asked to release
   * keys. The time in which it only handles records does not count: its poll interval bounds that.
   */
  public static final Duration RELEASE_TIMEOUT = Duration.ofMinutes(5);

  /** How often the client library sends its members' heartbeats. */
  public static final Duration HEARTBEAT_PERIOD = SESSION_TIMEOUT.dividedBy(5);

  public @Nullable OwnedKeys ownedKeysIn(TopicName topic) {
    for (OwnedKeys owned : ownedKeys) {
      if (owned.topic().equals(topic)) {
        return owned;
      }
    }
    return null;
  }

  /** Whether it owns some of these keys, and is not asked to release them. */
  public boolean keepsAny(TopicName topic, KeySet keys) {
    OwnedKeys owned = ownedKeysIn(topic);
    return owned != null && !keys.minus(owned.revoking()).select(owned.since()).isEmpty();
  }

  public boolean isRevoking() {
    return ownedKeys.stream().anyMatch(owned -> !owned.revoking().isEmpty());
  }
}
