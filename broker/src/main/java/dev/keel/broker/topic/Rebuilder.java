package dev.keel.broker.topic;

import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Deferred;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Gives a sealed segment another replica, when one of its disks is lost or has no room for it. That
 * only puts a chore on record; the {@link Housekeeper} sees it done.
 *
 * <p>A broker is given a few segments at a time. So the quick brokers take the most, and if the
 * lost disk turns up after all, little has been copied in vain.
 */
final class Rebuilder {
  private static final int BACKLOG_FOR_A_REPLICA = 32;
  private static final int LOOKS_AT_ONCE = 2_000;

  private record Taker(DiskId disk, Standing standing, int backlog, int tiebreak) {}

  private final TopicContext context;
  private final Housekeeper housekeeper;
  private final Deferred proceeding;

  /** Those that may need a replica, the most endangered first. */
  private final SequencedSet<SegmentId> doubtful = new LinkedHashSet<>();

  /**
   * What {@link #doubtful} was drawn up by: for each disk that is not lost, whether it has room.
   */
  private Map<DiskId, Boolean> reviewedBy = Map.of();

  private boolean proposing;

  Rebuilder(TopicContext context, Housekeeper housekeeper) {
    this.context = context;
    this.housekeeper = housekeeper;
    this.proceeding = new Deferred(context.loop(), this::proceed);
  }

  void runRound(Standings standings) {
    review(standings);
    wake();
  }

  /** Looks at every segment, but only if something has changed that their prospects rest on. */
  private void review(Standings standings) {
    Map<DiskId, Boolean> withRoom = new HashMap<>();
    standings.disks().stream()
        .filter(disk -> standings.of(disk) != Standing.LOST)
        .forEach(disk -> withRoom.put(disk, mayTakeRecords(standings.of(disk))));
    if (!withRoom.equals(reviewedBy)) {
      reviewedBy = withRoom;
      doubtful.clear();
      context.topics().all().stream()
          .flatMap(topic -> topic.history().all().stream())
          .filter(segment -> prospects(segment, standings) < Placer.COPIES)
          .sorted(Comparator.comparingLong(segment -> prospects(segment, standings)))
          .forEach(segment -> doubtful.add(segment.id()));
    }
  }

  void noteSealed(SegmentId segment) {
    doubtful.add(segment);
  }

  void wake() {
    if (!doubtful.isEmpty()) {
      proceeding.request();
    }
  }

  private void proceed() {
    if (proposing || context.view().get().inMinority()) {
      return;
    }
    Standings standings = new Standings(context);
    // Or a change that is over by the next round could clear a doubt for good.
    review(standings);
    List<TopicCommand.AddReplicas.Addition> additions = choose(standings);
    if (!additions.isEmpty()) {
      proposing = true;
      context
          .leadership()
          .propose(
              new TopicCommand.AddReplicas(additions),
              result -> {
                proposing = false;
                housekeeper.wake();
              });
    }
  }

  /** A segment stays doubtful until it is seen to have enough, so a failed proposal loses none. */
  private List<TopicCommand.AddReplicas.Addition> choose(Standings standings) {
    NavigableSet<Taker> takers = takers(standings);
    List<TopicCommand.AddReplicas.Addition> additions = new ArrayList<>();
    for (SegmentId id : doubtful.stream().limit(LOOKS_AT_ONCE).toList()) {
      SealedSegment segment = context.topics().sealed(id);
      if (segment == null || prospects(segment, standings) >= Placer.COPIES) {
        doubtful.remove(id);
        continue;
      }
      Taker best =
          takers.stream()
              .filter(taker -> !segment.replicas().contains(taker.disk()))
              .findFirst()
              .orElse(null);
      if (best == null) {
        doubtful.addLast(id); // It must not keep those behind it from being looked at.
      } else if (best.backlog() < BACKLOG_FOR_A_REPLICA) {
        additions.add(new TopicCommand.AddReplicas.Addition(id, best.disk()));
        takers.remove(best);
        takers.add(new Taker(best.disk(), best.standing(), best.backlog() + 1, best.tiebreak()));
      }
    }
    return additions;
  }

  /** Sorted, the best first, so that no segment costs a look at every broker. */
  private NavigableSet<Taker> takers(Standings standings) {
    List<DiskId> disks = new ArrayList<>(standings.disks());
    disks.removeIf(disk -> !standings.forNewWork(disk).takesRecords());
    Collections.shuffle(disks, context.loop().random());
    NavigableSet<Taker> takers =
        new TreeSet<>(
            Comparator.comparing(Taker::standing)
                .thenComparingInt(Taker::backlog)
                .thenComparingInt(Taker::tiebreak));
    for (DiskId disk : disks) {
      int backlog = context.topics().chores().owedBy(disk).size();
      takers.add(new Taker(disk, standings.forNewWork(disk), backlog, takers.size()));
    }
    return takers;
  }

  /** How many whole copies the segment has, or will have once those who are away are back. */
  private long prospects(SealedSegment segment, Standings standings) {
    return segment.replicas().stream()
        .filter(
            disk ->
                context.topics().chores().isUnsettled(disk, segment.id())
                    ? mayTakeRecords(standings.of(disk))
                    : standings.of(disk) != Standing.LOST)
        .count();
  }

  private static boolean mayTakeRecords(Standing standing) {
    return standing != Standing.LOST && standing != Standing.FULL;
  }
}
