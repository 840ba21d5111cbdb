package dev.keel.broker.topic.retention;

import dev.keel.broker.clock.ClockPoll;
import dev.keel.broker.clock.MajorityTime;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.producers.ProducerTable;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.result.Callback;
import java.time.Duration;

/**
 * Ages the topics' producers by the time that a majority of the vnode's replicas agree on, less its
 * jumps. The leader's own clock decides only when to ask them.
 */
public final class ProducerExpiry {
  private static final long INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();

  private final TopicContext context;
  private final LeaderUptime uptime;
  private long lastRoundMillis;

  public ProducerExpiry(TopicContext context, LeaderUptime uptime) {
    this.uptime = uptime;
    this.context = context;
  }

  public void runRound() {
    long ownMillis = context.loop().wallMillis();
    if (Math.abs(ownMillis - lastRoundMillis) < INTERVAL_MILLIS) {
      return;
    }
    lastRoundMillis = ownMillis;
    if (!context.topics().producers().tables().stream().allMatch(ProducerTable::isEmpty)) {
      ClockPoll.run(
          context.loop(),
          context.self(),
          context.replicas(),
          context.map().replicasOf(context.vnode()),
          Callback.of(this::age, failure -> {}));
    }
  }

  private void age(MajorityTime now) {
    long uptimeMillis = uptime.nowMillis();
    MajorityTime steady = context.topics().clock().withoutJumps(now, uptimeMillis);
    if (context.topics().producers().tables().stream().anyMatch(table -> table.isDue(steady))) {
      context
          .leadership()
          .propose(new TopicCommand.AgeProducers(now, uptimeMillis), Callback.ignore());
    }
  }
}
