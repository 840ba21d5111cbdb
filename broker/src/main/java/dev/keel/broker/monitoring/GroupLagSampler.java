package dev.keel.broker.monitoring;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that lag most, among those that this broker coordinates. A measurement costs a
 * request to each of a group's topics, so a round measures only the worst groups of the last round
 * and a bounded number of others, in rotation.
 */
public final class GroupLagSampler {
  private static final int GROUPS_SHOWN = 10;
  private static final int GROUPS_PER_ROUND = 500;
  private static final int GROUPS_IN_FLIGHT = 4;
  private static final long MIN_ROUND_GAP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_WAIT_FOR_ROUND = Duration.ofMillis(500);
  private static final long SAMPLE_TTL_NANOS = Duration.ofMinutes(5).toNanos();

  private record Sample(Lag lag, long takenNanos) {}

  /** The groups that this broker coordinates now. */
  public interface CoordinatedGroups {
    Stream<GroupName> names();

    /** One request for each of the group's topics, and none if it is not coordinated here. */
    List<MeasureLag> lagRequests(GroupName group);
  }

  private final Loop loop;
  private final VnodeRouter router;
  private final CoordinatedGroups groups;
  private final StateMetrics metrics;
  private final Deque<GroupName> rotation = new ArrayDeque<>();
  private final Deque<GroupName> round = new ArrayDeque<>();
  private final Map<GroupName, Lag> worst = new HashMap<>();
  private final Map<GroupName, Sample> samples = new HashMap<>();
  private final List<Runnable> awaitingRound = new ArrayList<>();
  private long nextRoundNanos;
  private int inFlight;

  public GroupLagSampler(
      Loop loop, VnodeRouter router, CoordinatedGroups groups, StateMetrics metrics) {
    this.loop = loop;
    this.router = router;
    this.groups = groups;
    this.metrics = metrics;
    this.nextRoundNanos = loop.nanoTime();
    // What an earlier boot in this process showed.
    metrics.lagSeconds.clear();
    metrics.lagRecords.clear();
  }

  /** Begins a round, unless one is running or has just run. The gauges follow as answers come. */
  public void sample() {
    if (inFlight > 0 || loop.nanoTime() - nextRoundNanos < 0) {
      return;
    }
    nextRoundNanos = loop.nanoTime() + MIN_ROUND_GAP_NANOS;
    if (rotation.isEmpty()) {
      groups.names().forEach(rotation::add);
      samples.keySet().retainAll(new HashSet<>(rotation));
    }
    round.addAll(worst.keySet());
    while (round.size() < GROUPS_PER_ROUND && !rotation.isEmpty()) {
      round.add(rotation.remove());
    }
    measureMore();
  }

  /** As {@link #sample}. The action runs once no round is running, or after a short wait. */
  public void sampleAndThen(Runnable action) {
    sample();
    if (inFlight == 0) {
      action.run();
      return;
    }
    if (awaitingRound.isEmpty()) {
      loop.schedule(MAX_WAIT_FOR_ROUND, this::runAwaiting);
    }
    awaitingRound.add(action);
  }

  /** Null if the group has not been measured lately. */
  public GroupHit.@Nullable SampledLag lastSampleOf(GroupName group) {
    Sample sample = samples.get(group);
    if (sample == null) {
      return null;
    }
    long ageNanos = loop.nanoTime() - sample.takenNanos();
    return ageNanos > SAMPLE_TTL_NANOS
        ? null
        : new GroupHit.SampledLag(sample.lag(), Duration.ofNanos(ageNanos).toMillis());
  }

  private void runAwaiting() {
    List<Runnable> actions = List.copyOf(awaitingRound);
    awaitingRound.clear();
    actions.forEach(Runnable::run);
  }

  private void measureMore() {
    while (inFlight < GROUPS_IN_FLIGHT && !round.isEmpty()) {
      GroupName group = round.remove();
      inFlight++;
      Gather.<MeasureLag, Lag>each(
          groups.lagRequests(group),
          (request, done) -> router.call(request, REQUEST_TIMEOUT, done),
          results -> loop.execute(() -> onMeasured(group, results)));
    }
  }

  /** A topic that is gone has no lag. One that cannot answer now leaves the group's last figure. */
  private void onMeasured(GroupName group, List<Result<Lag>> results) {
    Lag total = Lag.NONE;
    boolean known = true;
    for (Result<Lag> result : results) {
      switch (result) {
        case Result.Ok<Lag>(var lag) -> total = total.plus(lag);
        case Result.Failed<Lag>(var failure) -> known &= failure.code() == ErrorCode.NO_SUCH_TOPIC;
      }
    }
    known &= !total.estimated();
    if (!results.isEmpty() && (known || total.records() > 0)) {
      samples.put(group, new Sample(total, loop.nanoTime()));
    }
    if (total.records() > 0) {
      show(group, total);
    } else if (known) {
      hide(group);
    }
    inFlight--;
    measureMore();
    if (inFlight == 0) {
      runAwaiting();
    }
  }

  private void show(GroupName group, Lag lag) {
    worst.put(group, lag);
    metrics.lagSeconds.labelValues(group.value()).set(lag.millis() / 1e3);
    metrics.lagRecords.labelValues(group.value()).set((double) lag.records());
    if (worst.size() > GROUPS_SHOWN) {
      hide(
          Collections.min(
                  worst.entrySet(), Comparator.comparingLong(each -> each.getValue().millis()))
              .getKey());
    }
  }

  private void hide(GroupName group) {
    worst.remove(group);
    metrics.lagSeconds.remove(group.value());
    metrics.lagRecords.remove(group.value());
  }
}
