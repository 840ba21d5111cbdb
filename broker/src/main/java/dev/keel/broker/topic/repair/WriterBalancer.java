package dev.keel.broker.topic.repair;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.BrokerFitness;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.placement.FollowerSelector;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves writers off unfit brokers by rolling their active segments. Nothing is copied: the
 * successor is simply placed afresh.
 *
 * <ul>
 *   <li>A writer that is stopping, degraded or full still has clients, so its segments move as fast
 *       as possible.
 *   <li>A dead writer's segments fail over as clients ask for them. The rest move slowly, so as not
 *       to delay those failovers.
 *   <li>After the vnode may have lost entries, every segment is rolled, so that positions jump.
 *   <li>An unfit follower is left to {@link FollowerReplacement}, which clients do not notice.
 * </ul>
 */
public final class WriterBalancer {
  private static final int MAX_URGENT_IN_FLIGHT = 16;
  private static final int MAX_BACKGROUND_PER_ROUND = 10;

  private record Move(Topic topic, ActiveRange range) {
    Placement placement() {
      return range.segment().placement();
    }
  }

  /** The inputs of the last scan, if it found nothing to move. */
  private record CleanScan(long revision, ClusterFitness clusterFitness) {}

  private final TopicContext context;
  private final SegmentPlacer placer;
  private final SegmentSealer sealer;
  private final FollowerReplacement followerReplacement;
  private final Deque<Move> urgent = new ArrayDeque<>();
  private int urgentInFlight;

  private @Nullable CleanScan cleanScan;

  public WriterBalancer(
      TopicContext context,
      SegmentPlacer placer,
      SegmentSealer sealer,
      FollowerReplacement followerReplacement) {
    this.followerReplacement = followerReplacement;
    this.context = context;
    this.placer = placer;
    this.sealer = sealer;
  }

  /** Scans every range, but only if a topic or a broker has changed since the last clean scan. */
  public void runRound(ClusterFitness clusterFitness) {
    if (cleanScan == null
        || cleanScan.revision() != context.topics().revision()
        || !clusterFitness.isSameAs(cleanScan.clusterFitness())) {
      scan(clusterFitness);
    }
  }

  public void resign() {
    urgent.clear();
    followerReplacement.setPendingDrops(List.of());
  }

  private void scan(ClusterFitness clusterFitness) {
    BrokerFitness bestWriter = clusterFitness.top();
    // A record needs two disks, and useless rolls would use up the full ones' reserves.
    boolean twoHaveRoom =
        clusterFitness.disks().stream()
                .map(clusterFitness::forNewWork)
                .filter(BrokerFitness::acceptsAppends)
                .count()
            > 1;
    FollowerSelector followers = new FollowerSelector(clusterFitness);
    Map<Placement, List<DiskId>> toReplace = new HashMap<>();

    List<Move> background = new ArrayList<>();
    List<FollowerReplacement.Drop> drops = new ArrayList<>();
    urgent.clear();
    for (Move move : movableSegments().toList()) {
      BrokerFitness writer = clusterFitness.ofWriter(move.placement());
      if (writer.isWorseThan(bestWriter) && (writer != BrokerFitness.FULL || twoHaveRoom)) {
        (writer.isReachable() ? urgent : background).add(move);
      } else if (move.topic().mayHaveLostSuccessorsOf(move.range())) {
        urgent.add(move);
      } else {
        List<DiskId> unfit =
            toReplace.computeIfAbsent(move.placement(), followers::followersToReplace);
        if (!unfit.isEmpty()) {
          drops.add(new FollowerReplacement.Drop(move.range().id(), unfit));
        }
      }
    }

    boolean stable = urgent.isEmpty() && background.isEmpty() && drops.isEmpty();

    cleanScan = stable ? new CleanScan(context.topics().revision(), clusterFitness) : null;

    placer.recount();
    followerReplacement.setPendingDrops(drops);

    startUrgentMoves();
    background.stream()
        .limit(MAX_BACKGROUND_PER_ROUND)
        .forEach(move -> roll(move, SealReason.UNFIT_REPLICA, Callback.ignore()));
  }

  private void startUrgentMoves() {
    while (urgentInFlight < MAX_URGENT_IN_FLIGHT && !urgent.isEmpty()) {
      urgentInFlight++;
      roll(
          urgent.removeFirst(),
          SealReason.UNFIT_REPLICA,
          result -> {
            urgentInFlight--;
            context.loop().execute(this::startUrgentMoves);
          });
    }
  }

  private Stream<Move> movableSegments() {
    return context.topics().all().stream()
        .flatMap(topic -> topic.ranges().stream().map(range -> new Move(topic, range)))
        .filter(move -> move.range().sealing() == null);
  }

  private void roll(Move move, SealReason reason, Callback<Done> done) {
    sealer.roll(move.topic(), move.range(), reason, done);
  }
}
