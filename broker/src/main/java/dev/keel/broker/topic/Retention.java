package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Range;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.TopicSettings;
import java.util.ArrayList;
import java.util.List;

/** Drops the segments that a topic's settings no longer ask to be kept. */
final class Retention {
  private static final int MAX_AT_ONCE = 10_000;

  private final TopicContext context;
  private final Opener opener;
  private final Sealer sealer;
  private long lastRoundMillis;

  Retention(TopicContext context, Opener opener, Sealer sealer) {
    this.context = context;
    this.opener = opener;
    this.sealer = sealer;
    this.lastRoundMillis = context.loop().wallMillis();
  }

  void runRound() {
    long now = context.loop().wallMillis();
    for (Topic topic : context.topics().all()) {
      List<SegmentId> expired = expired(topic, now);
      if (!expired.isEmpty()) {
        context
            .leadership()
            .propose(
                new TopicCommand.Expire(topic.name(), topic.settings(), expired),
                Callback.ignore());
      }
      if (topic.settings().retentionMillis() != TopicSettings.UNLIMITED && isTurnOf(topic, now)) {
        topic.ranges().forEach(range -> rollIfIdle(topic, range));
      }
    }
    lastRoundMillis = now;
  }

  /** Oldest first, so a segment never goes before one that it follows. */
  private static List<SegmentId> expired(Topic topic, long now) {
    TopicSettings settings = topic.settings();
    List<SegmentId> expired = new ArrayList<>();
    long bytesAfter = topic.history().bytes();
    for (SealedSegment oldest : topic.history().all()) {
      bytesAfter -= oldest.bytes();
      boolean tooOld =
          settings.retentionMillis() != TopicSettings.UNLIMITED
              && now - oldest.lastTimestampMillis() > settings.retentionMillis();
      boolean tooMuch =
          settings.retentionBytes() != TopicSettings.UNLIMITED
              && bytesAfter >= settings.retentionBytes();
      if (!(tooOld || tooMuch) || expired.size() == MAX_AT_ONCE) {
        break;
      }
      expired.add(oldest.id());
    }
    return expired;
  }

  /**
   * Comes once in each of the topic's rolling periods, at a moment that differs from topic to
   * topic.
   */
  private boolean isTurnOf(Topic topic, long now) {
    long period = topic.settings().rollAtMillis();
    long offset = Math.floorMod(topic.id().value(), period);
    return Math.floorDiv(now - offset, period) != Math.floorDiv(lastRoundMillis - offset, period);
  }

  /**
   * A writer rolls only when it appends, so the last records of an idle range would stay for ever.
   */
  private void rollIfIdle(Topic topic, Range range) {
    opener.progress(
        topic,
        range,
        Callback.of(
            progress -> {
              long idleMillis = context.loop().wallMillis() - progress.lastTimestampMillis();
              if (progress.end() > range.segment().start()
                  && idleMillis >= topic.settings().retentionMillis() / 2) {
                sealer.roll(topic, range, Callback.ignore());
              }
            },
            failure -> {}));
  }
}
