package dev.keel.protocol.group;

import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member, with a holding (perhaps of no keys) for each topic that it subscribes to. */
public record Member(MemberId id, List<OwnedKeys> holdings) {
  /** A member that is silent this long, or takes this long to release, loses its place. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** How often the client library shows that its members are alive. */
  public static final Duration HEARTBEAT_PERIOD = TIMEOUT.dividedBy(5);

  public @Nullable OwnedKeys holding(TopicName topic) {
    for (OwnedKeys holding : holdings) {
      if (holding.topic().equals(topic)) {
        return holding;
      }
    }
    return null;
  }

  public boolean isRevoking() {
    return holdings.stream().anyMatch(holding -> !holding.revoking().isEmpty());
  }
}
