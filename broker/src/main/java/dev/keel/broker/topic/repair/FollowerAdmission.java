package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.locate.SegmentOpener;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.FollowerTenure;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.wire.VnodeRequest.AdmitFollowers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Admits the new tenures of active segments' followers, which may have lost records and fences.
 *
 * <ol>
 *   <li>The writer stops counting the follower, and catches it up to all that it had acknowledged.
 *   <li>The writer asks this leader, or any later one, to admit it.
 *   <li>One Raft entry names the new tenures of many segments, but of none whose seal has begun.
 *   <li>The writer hears so, and only then counts the follower again.
 * </ol>
 *
 * <p>So an admitted tenure has every record that its disk was counted for, and began before any
 * fence.
 */
public final class FollowerAdmission {
  /** The writers hear of a new tenure at about the same time, so their requests share an entry. */
  private static final Duration LINGER = Duration.ofMillis(100);

  private record Waiter(List<FollowerTenure> followers, Callback<AdmitFollowers.Refusals> done) {}

  private final TopicContext context;
  private final SegmentOpener opener;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private int opening;

  public FollowerAdmission(TopicContext context, SegmentOpener opener) {
    this.context = context;
    this.opener = opener;
  }

  public void admit(List<FollowerTenure> followers, Callback<AdmitFollowers.Refusals> done) {
    waiting.add(new Waiter(followers, done));
    if (waiting.size() == 1) {
      context.loop().schedule(LINGER, this::proposeAll);
    }
  }

  /** A writer sees to its open segments by itself. The others are opened, or else rolled. */
  public void runRound(ClusterFitness clusterFitness) {
    for (Topic topic : context.topics().all()) {
      for (ActiveRange range : topic.ranges()) {
        if (opening < TopicCommand.MAX_SEGMENTS && awaitsAdmission(range, clusterFitness)) {
          opening++;
          opener.openOrReplace(topic, range, result -> opening--);
        }
      }
    }
  }

  private boolean awaitsAdmission(ActiveRange range, ClusterFitness clusterFitness) {
    Placement placement = range.placement();
    return range.sealing() == null
        && placement.followers().stream()
            .anyMatch(
                disk ->
                    context.tenureOf(disk).isAfter(placement.tenureOf(disk))
                        && context.isUsable(disk))
        && clusterFitness.ofWriter(placement).isReachable()
        && context.isUsable(placement.writer());
  }

  private void proposeAll() {
    while (!waiting.isEmpty()) {
      List<Waiter> served = new ArrayList<>();
      List<FollowerTenure> followers = new ArrayList<>();
      while (!waiting.isEmpty() && followers.size() < TopicCommand.MAX_SEGMENTS) {
        served.add(waiting.remove());
        followers.addAll(served.getLast().followers());
      }
      context
          .leadership()
          .propose(
              new TopicCommand.AdmitFollowers(followers),
              result ->
                  served.forEach(
                      each ->
                          each.done()
                              .complete(result.map(applied -> refusalsOf(each.followers())))));
    }
  }

  private AdmitFollowers.Refusals refusalsOf(List<FollowerTenure> asked) {
    return new AdmitFollowers.Refusals(
        IntStream.range(0, asked.size()).filter(i -> !isAdmitted(asked.get(i))).boxed().toList());
  }

  private boolean isAdmitted(FollowerTenure asked) {
    return context
        .topics()
        .active(asked.segment())
        .map(ActiveRange::placement)
        .filter(placement -> placement.followers().contains(asked.follower()))
        .filter(placement -> placement.tenureOf(asked.follower()).equals(asked.tenure()))
        .isPresent();
  }
}
