package dev.keel.protocol.group;

import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member, with a holding (perhaps of no keys) for each topic that it subscribes to. */
public record Member(MemberId id, List<OwnedKeys> ownedKeys) {
  /** A member that is silent this long, or takes this long to release, loses its place. */
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  /** How often the client library shows that its members are alive. */
  public static final Duration HEARTBEAT_PERIOD = SESSION_TIMEOUT.dividedBy(5);

  public @Nullable OwnedKeys ownedKeysIn(TopicName topic) {
    for (OwnedKeys owned : ownedKeys) {
      if (owned.topic().equals(topic)) {
        return owned;
      }
    }
    return null;
  }

  public boolean isRevoking() {
    return ownedKeys.stream().anyMatch(owned -> !owned.revoking().isEmpty());
  }
}
