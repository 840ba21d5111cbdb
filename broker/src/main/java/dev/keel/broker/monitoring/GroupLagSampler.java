package dev.keel.broker.monitoring;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.search.GroupHit;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the lag of the groups that this broker coordinates. A scrape or a search begins a pass
 * over them all, so a broker that nobody watches measures nothing. A measurement costs a request to
 * each of a group's topics, so a pass is spread over rounds with a bounded number of requests.
 */
public final class GroupLagSampler {
  private static final Duration ROUND = Duration.ofSeconds(2);
  private static final int REQUESTS_PER_ROUND = 500;
  private static final int GROUPS_IN_FLIGHT = 16;

  /** In a long pass, the groups that the metrics name are measured again after so many rounds. */
  private static final int ROUNDS_PER_REFRESH = 8;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_WAIT_FOR_ROUND = Duration.ofMillis(500);

  /** A pass that begins so long after the last one has ended trusts none of its samples. */
  private static final long MAX_IDLE_NANOS = Duration.ofMinutes(5).toNanos();

  /** What a group reads: a request for each topic, the members that read each, and all members. */
  public record Reading(
      List<MeasureLag> requests, Map<TopicName, Integer> membersByTopic, int members) {}

  /** The groups that this broker coordinates now. */
  public interface CoordinatedGroups {
    Stream<GroupName> names();

    Set<VnodeId> vnodes();

    /** It has no requests if the group is not coordinated here. */
    Reading readingOf(GroupName group);
  }

  private final Loop loop;
  private final VnodeRouter router;
  private final CoordinatedGroups groups;
  private final GroupMetrics metrics;
  private final Deque<GroupName> pass = new ArrayDeque<>();
  private final Deque<GroupName> refresh = new ArrayDeque<>();
  private final Map<GroupName, GroupSample> samples = new HashMap<>();
  private final List<Runnable> awaitingRound = new ArrayList<>();
  private Set<VnodeId> vnodesOfPass = Set.of();

  /** A group of one of these that has no sample was made after the last pass began. */
  private Set<VnodeId> vnodesOfLastPass = Set.of();

  private long passEndedNanos;

  /** The number of the round in its pass, or 0 between passes. */
  private int round;

  /** Below 0 after a group with many topics, for which later rounds make up. */
  private int requestsLeft;

  /** The pass's requests less those that refreshed, which so take half of the time at most. */
  private int refreshesLeft;

  private int inFlight;

  public GroupLagSampler(
      Loop loop, VnodeRouter router, CoordinatedGroups groups, StateMetrics metrics) {
    this.loop = loop;
    this.router = router;
    this.groups = groups;
    this.metrics = metrics.lag;
    this.passEndedNanos = loop.nanoTime();
    this.metrics.show(List.of()); // Drops what an earlier boot in this process showed.
  }

  /** Begins a pass, unless one is running or has just run. The gauges follow with each round. */
  public void sample() {
    if (round > 0) {
      return;
    }
    if (loop.nanoTime() - passEndedNanos > MAX_IDLE_NANOS) {
      samples.clear();
      vnodesOfPass = Set.of();
    }
    vnodesOfLastPass = vnodesOfPass;
    vnodesOfPass = groups.vnodes();
    groups.names().forEach(pass::add);
    samples.keySet().retainAll(new HashSet<>(pass));
    refresh.clear();
    refreshesLeft = 0;
    beginRound();
  }

  /** As {@link #sample}. The action runs once no answer is awaited, or after a short wait. */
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
    GroupSample sample = samples.get(group);
    return sample == null
        ? null
        : new GroupHit.SampledLag(
            sample.total(),
            sample.ageMillis(loop),
            sample.worst().state(),
            sample.worst().topic(),
            sample.urgency());
  }

  private void runAwaiting() {
    List<Runnable> actions = List.copyOf(awaitingRound);
    awaitingRound.clear();
    actions.forEach(Runnable::run);
  }

  private void beginRound() {
    round++;
    requestsLeft = Math.min(0, requestsLeft) + REQUESTS_PER_ROUND;
    loop.schedule(ROUND, this::endRound);
    measureMore();
  }

  private void endRound() {
    if (pass.isEmpty() && inFlight == 0) {
      round = 0;
      passEndedNanos = loop.nanoTime();
      return;
    }
    if (round % ROUNDS_PER_REFRESH == 0 && refresh.isEmpty()) {
      refresh.addAll(metrics.show(samples.values()));
    } else if (inFlight > 0) {
      metrics.show(samples.values()); // Slow topics do not hold back the others' figures.
    }
    beginRound();
  }

  private void measureMore() {
    while (inFlight < GROUPS_IN_FLIGHT && requestsLeft > 0 && !pass.isEmpty()) {
      boolean refreshes = refreshesLeft > 0 && !refresh.isEmpty();
      GroupName group = (refreshes ? refresh : pass).remove();
      Reading reading = groups.readingOf(group);
      int requests = reading.requests().size();
      requestsLeft -= requests;
      refreshesLeft += refreshes ? -requests : requests;
      inFlight++;
      Gather.<MeasureLag, Lag>each(
          reading.requests(),
          (request, done) -> router.call(request, REQUEST_TIMEOUT, done),
          results -> loop.execute(() -> onMeasured(group, reading, results)));
    }
    if (inFlight == 0) {
      metrics.show(samples.values());
      runAwaiting();
    }
  }

  private void onMeasured(GroupName group, Reading reading, List<Result<Lag>> results) {
    GroupSample last = samples.remove(group);
    if (!results.isEmpty()) {
      boolean isNew = vnodesOfLastPass.contains(router.ring().ownerOf(group.value()));
      samples.put(
          group,
          last == null
              ? GroupSample.first(group, reading, results, loop, isNew)
              : last.next(reading, results, loop));
    }
    inFlight--;
    measureMore();
  }
}
