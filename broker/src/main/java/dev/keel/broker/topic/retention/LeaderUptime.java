package dev.keel.broker.topic.retention;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.VnodeClock;
import dev.keel.protocol.result.Callback;
import java.time.Duration;

/**
 * Carries a vnode's {@linkplain VnodeClock uptime} forward for one term. The next leader goes on
 * from the last reading that was saved. The pauses between those double, so that short terms count
 * too and a long one costs few Raft entries.
 */
public final class LeaderUptime {
  private static final long FIRST_PAUSE_MILLIS = Duration.ofSeconds(2).toMillis();
  private static final long MAX_PAUSE_MILLIS = Duration.ofMinutes(10).toMillis();

  private final TopicContext context;
  private final long offsetMillis;
  private long pauseMillis = FIRST_PAUSE_MILLIS;
  private long lastSaveMillis;

  public LeaderUptime(TopicContext context) {
    this.context = context;
    this.lastSaveMillis = context.topics().clock().uptimeMillis();
    this.offsetMillis = lastSaveMillis - context.loop().monotonicMillis();
  }

  long nowMillis() {
    return offsetMillis + context.loop().monotonicMillis();
  }

  public void runRound() {
    long now = nowMillis();
    if (now - lastSaveMillis >= pauseMillis && isAnythingAging()) {
      lastSaveMillis = now;
      pauseMillis = Math.min(MAX_PAUSE_MILLIS, 2 * pauseMillis);
      context.leadership().propose(new TopicCommand.SaveUptime(now), Callback.ignore());
    }
  }

  private boolean isAnythingAging() {
    return context.topics().all().stream().anyMatch(topic -> topic.sealedSegments().count() > 0)
        || context.topics().producers().tables().stream().anyMatch(table -> !table.isEmpty());
  }
}
