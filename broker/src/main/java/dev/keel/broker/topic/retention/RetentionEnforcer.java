package dev.keel.broker.topic.retention;

import dev.keel.broker.clock.ClockPoll;
import dev.keel.broker.clock.MajorityTime;
import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.locate.SegmentOpener;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.SealedSegmentIndex;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.TopicRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which segments a topic's settings no longer ask to be kept.
 *
 * <p>No single clock has a say in it. A sealed segment is dated with the latest reading among a
 * majority of the vnode's replicas, taken after the seal. It is old once the earliest reading among
 * a majority is past that date by the retention. It must be as old by the vnode's uptime too, since
 * a majority of the clocks may jump together. Records' timestamps play no part.
 */
public final class RetentionEnforcer {

  private static final long UNKNOWN_TIME = 0;

  private final TopicContext context;
  private final SegmentOpener opener;
  private final SegmentSealer sealer;
  private final LeaderUptime uptime;
  private final ExpiryQueue expiries;
  private final SegmentTrimmer trimmer;
  private long lastRoundMillis = UNKNOWN_TIME;
  private boolean polling;

  public RetentionEnforcer(
      TopicContext context, SegmentOpener opener, SegmentSealer sealer, LeaderUptime uptime) {
    this.uptime = uptime;
    this.context = context;
    this.opener = opener;
    this.sealer = sealer;
    this.expiries = new ExpiryQueue(context);
    this.trimmer = new SegmentTrimmer(context);
  }

  public void resume(TopicRequest.ResumeRetention request, Callback<Done> done) {
    context
        .leadership()
        .propose(
            new TopicCommand.ResumeRetention(
                request.topic(), request.id(), request.settingsVersion()),
            done);
  }

  public void runRound() {
    trimmer.runRound();
    if (polling) {
      return;
    }
    List<SegmentId> undated =
        context.topics().all().stream()
            .flatMap(topic -> topic.sealedSegments().undated(TopicCommand.MAX_SEGMENTS).stream())
            .map(SealedSegment::id)
            .limit(TopicCommand.MAX_SEGMENTS)
            .toList();
    if (undated.isEmpty()
        && context.topics().all().stream().noneMatch(RetentionEnforcer::limitsAge)) {
      expire(UNKNOWN_TIME);
      return;
    }
    polling = true;
    ClockPoll.run(
        context.loop(),
        context.self(),
        context.replicas(),
        context.view().get().map().replicasOf(context.vnode()),
        result -> {
          polling = false;
          Callback.<MajorityTime>of(
                  time -> finishRound(undated, time), failure -> expire(UNKNOWN_TIME))
              .complete(result);
        });
  }

  /** The {@code undated} segments were sealed before the clocks were read. */
  private void finishRound(List<SegmentId> undated, MajorityTime time) {
    if (!undated.isEmpty()) {
      context
          .leadership()
          .propose(
              new TopicCommand.DateSegments(undated, time.latestMillis(), uptime.nowMillis()),
              result -> {
                if (result instanceof Result.Ok && undated.size() == TopicCommand.MAX_SEGMENTS) {
                  runRound();
                }
              });
    }
    correctFutureDates(time);
    long now = time.earliestMillis();
    expire(now);
    for (Topic topic : context.topics().all()) {
      if (limitsAge(topic) && isRollDue(topic, now)) {
        topic.ranges().forEach(range -> rollUnlessEmpty(topic, range));
      }
    }
    lastRoundMillis = now;
  }

  /**
   * A clock that was ahead may have dated a topic's oldest segment. A date is only an upper bound,
   * and every later poll gives another.
   */
  private void correctFutureDates(MajorityTime time) {
    List<SegmentId> misdated =
        context.topics().all().stream()
            .filter(RetentionEnforcer::limitsAge)
            .flatMap(topic -> topic.sealedSegments().oldest(1).stream())
            .filter(oldest -> oldest.isDatedWellAfter(time.latestMillis()))
            .map(SealedSegment::id)
            .limit(TopicCommand.MAX_SEGMENTS)
            .toList();
    if (!misdated.isEmpty()) {
      context
          .leadership()
          .propose(
              new TopicCommand.DateSegments(misdated, time.latestMillis(), uptime.nowMillis()),
              Callback.ignore());
    }
  }

  private void expire(long now) {
    for (Topic topic : context.topics().all()) {
      if (!topic.isRetentionPaused()
          && (limitsAge(topic) || topic.settings().retentionBytes() != TopicSettings.UNLIMITED)) {
        expiries.add(
            topic,
            limit -> {
              List<SealedSegment> expired =
                  expired(topic, topic.sealedSegments().oldest(limit), now);
              describeSuccessors(topic, expired);
              return expired;
            });
      } else {
        expiries.forget(topic.id());
      }
    }
  }

  /**
   * If a range is idle, nothing else on its disks would tell a recovery that it has had records.
   */
  private void describeSuccessors(Topic topic, List<SealedSegment> expired) {
    if (!expired.isEmpty()) {
      Set<Long> numbers =
          expired.stream().map(each -> each.id().number()).collect(Collectors.toSet());
      topic.ranges().stream()
          .filter(
              range ->
                  range.predecessors().stream()
                      .anyMatch(before -> numbers.contains(before.number())))
          .forEach(range -> opener.describe(topic, range, Callback.ignore()));
    }
  }

  /**
   * A prefix of the topic's oldest segments, so a segment never goes before one that it follows.
   */
  private List<SealedSegment> expired(Topic topic, List<SealedSegment> oldest, long now) {
    long retentionMillis = topic.settings().retentionMillis();
    int count = countBeyondSize(topic, oldest);
    while (count < oldest.size()
        && limitsAge(topic)
        && now - oldest.get(count).sealedByMillis() > retentionMillis
        && uptime.nowMillis() - oldest.get(count).sealedByUptimeMillis() > retentionMillis) {
      count++;
    }
    return oldest.subList(0, count);
  }

  /** How many of the oldest segments were sealed before all of the newest bytes that must stay. */
  private static int countBeyondSize(Topic topic, List<SealedSegment> oldest) {
    long keptBytes = topic.settings().retentionBytes();
    SealedSegmentIndex sealed = topic.sealedSegments();
    if (keptBytes == TopicSettings.UNLIMITED || sealed.bytes() <= keptBytes) {
      return 0;
    }
    int low = 0;
    int high = oldest.size();
    while (low < high) {
      int middle = (low + high + 1) / 2;
      if (sealed.bytesWrittenAfter(middle) >= keptBytes) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private static boolean limitsAge(Topic topic) {
    return topic.settings().retentionMillis() != TopicSettings.UNLIMITED;
  }

  /** True twice in each retention period, at moments that differ from topic to topic. */
  private boolean isRollDue(Topic topic, long now) {
    long period = topic.settings().retentionMillis() / 2;
    long offset = Math.floorMod(topic.id().value(), period);
    return lastRoundMillis != UNKNOWN_TIME
        && Math.floorDiv(now - offset, period) > Math.floorDiv(lastRoundMillis - offset, period);
  }

  /**
   * A writer rolls only when it appends, so the last records of an idle range would stay for ever.
   */
  private void rollUnlessEmpty(Topic topic, ActiveRange range) {
    opener.progress(
        topic,
        range,
        Callback.of(
            progress -> {
              if (progress.end() > range.segment().start()) {
                sealer.roll(topic, range, SealReason.RETENTION, Callback.ignore());
              }
            },
            failure -> {}));
  }
}
