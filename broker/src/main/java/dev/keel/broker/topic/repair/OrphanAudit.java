package dev.keel.broker.topic.repair;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.ClusterRequest.GetWatermarks;
import dev.keel.protocol.wire.DataRequest.CheckWatermarks;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.TopicRequest.ReadOrphans;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether an orphaned tail may have been acknowledged.
 *
 * <p>A seal takes the longest copy of a majority, so it leaves out an acknowledged record only if a
 * peer of the holder had been rolled back when it gave its length. The holder saw that peer's flush
 * watermarks while the two replicated the record. So if every peer matches the watermarks that the
 * holder has of it, the tail is the unacknowledged one of a failed writer, and is dropped. A peer
 * that does not match is quarantined, and so becomes a lost disk. A lost disk can prove nothing,
 * and then the tail is reported and kept until an operator discards it.
 *
 * <p>So is every tail of a revived segment, whose seal did not hear from a majority.
 */
public final class OrphanAudit {
  private static final int READ_BYTES = 512 << 10;

  /** Tails with the same replicas share one audit. */
  private record Replicas(DiskId holder, List<DiskId> peers) {}

  private final TopicContext context;
  private final ReplicaTaskRunner taskRunner;
  private final Set<Replicas> auditing = new HashSet<>();

  public OrphanAudit(TopicContext context, ReplicaTaskRunner taskRunner) {
    this.context = context;
    this.taskRunner = taskRunner;
  }

  /** The tails that may have been acknowledged. */
  public List<OrphanedTail> suspects() {
    var map = context.view().get().map();
    return context.topics().orphans().all().stream()
        .filter(tail -> tail.revived() || !tail.peers().stream().allMatch(map::isServing))
        .toList();
  }

  /**
   * For each draining disk, how many of its copies may hold acknowledged records beyond the sealed
   * end: its tails, audited or not, and the copies whose end it has yet to report. A broker that is
   * down cannot be audited, so once it is lost or to be removed, only its suspect tails count.
   */
  public Map<DiskId, Integer> possibleTailsOfDrainingDisks() {
    ClusterView view = context.view().get();
    Map<DiskId, Integer> counts = new LinkedHashMap<>();
    view.map()
        .departures()
        .forEach(
            (disk, departure) -> {
              boolean auditable =
                  view.isUp(disk) || (departure == Departure.DRAIN && !view.map().isLost(disk));
              List<OrphanedTail> tails = auditable ? context.topics().orphans().all() : suspects();
              long count =
                  tails.stream().filter(tail -> tail.holder().equals(disk)).count()
                      + (auditable ? taskRunner.copiesWithUnknownEnd(disk) : 0);
              if (count > 0) {
                counts.put(disk, (int) count);
              }
            });
    return counts;
  }

  public void runRound() {
    context.topics().orphans().all().stream()
        .filter(tail -> !tail.revived() && context.isUsable(tail.holder()))
        .filter(tail -> tail.peers().stream().allMatch(context::isUsable))
        .collect(
            groupingBy(
                tail -> new Replicas(tail.holder(), tail.peers()), LinkedHashMap::new, toList()))
        .forEach(this::audit);
  }

  public void read(ReadOrphans request, Callback<ReadCopy.Batches> done) {
    OrphanedTail tail = request.tail();
    // The whole tail must match, or a caller could read any topic's under the name of its own.
    if (context.topics().orphans().contains(tail)) {
      ReadCopy readCopy = new ReadCopy(tail.segment(), request.from(), tail.to(), READ_BYTES, true);
      context.replicas().call(tail.holder(), readCopy, done);
    } else {
      done.refuse(ErrorCode.CONFLICT, "The orphaned tail " + tail.name() + " has been discarded.");
    }
  }

  public void drop(List<OrphanedTail> tails, Callback<Done> done) {
    context.leadership().propose(new TopicCommand.DropOrphans(tails), done);
  }

  private void audit(Replicas replicas, List<OrphanedTail> tails) {
    if (auditing.add(replicas)) {
      Callback<Done> finished = result -> auditing.remove(replicas);
      Gather.<DiskId, Done>all(
          replicas.peers(),
          (peer, matched) -> checkWatermarks(replicas.holder(), peer, matched),
          finished.delegateFailure(allMatched -> drop(tails, finished)));
    }
  }

  private void checkWatermarks(DiskId holder, DiskId peer, Callback<Done> done) {
    context
        .replicas()
        .call(
            holder,
            new GetWatermarks(context.view().get().map().id(), peer),
            done.delegateFailure(
                seen ->
                    context.replicas().call(peer, new CheckWatermarks(seen.watermarks()), done)));
  }
}
