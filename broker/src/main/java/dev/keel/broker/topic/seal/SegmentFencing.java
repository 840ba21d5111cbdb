package dev.keel.broker.topic.seal;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.FillCopy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds a segment's end without its writer, by fencing its replicas, like BookKeeper's ledger
 * recovery.
 *
 * <p>An acknowledged record was flushed by a majority of admitted tenures before they were fenced.
 * A {@link FenceQuorum} includes one that still has it, so the longest reply reaches past every
 * such record; and with those fenced, the writer can get no more acknowledged. That reply may also
 * hold records that only one replica has, so they are copied to a majority before anyone is shown
 * them.
 */
final class SegmentFencing {
  /** Makes one attempt at a replica. */
  interface Caller {
    <R> void call(DiskId replica, DataRequest<R> request, Callback<R> done);
  }

  /** The seal that this is an attempt at. */
  interface Seal {
    /** Whether the topic is to be deleted once the segment has ended. */
    boolean isForDeletion();

    /** A replica has flushed its fence. */
    void onFence();

    /**
     * The attempt is about to fail, only because these replicas are silent and another is not
     * admitted.
     */
    void onWaitingFor(List<DiskId> silent);
  }

  private static final Failure GIVEN_UP =
      Failure.refused(ErrorCode.UNAVAILABLE, "The replica's disk has been given up.");

  private final Caller replicas;
  private final Segment segment;
  private final Seal seal;
  private final Callback<SegmentEnd> done;
  private final Map<DiskId, Fence.Fenced> replies = new LinkedHashMap<>();

  /**
   * The replicas that will never give a length: those given up, and those damaged beyond repair.
   */
  private final Set<DiskId> empty = new HashSet<>();

  private final List<Failure> failures = new ArrayList<>();
  private List<Fence.Fenced> deciding = List.of();
  private int completeCopies;

  SegmentFencing(Caller replicas, Segment segment, Seal seal, Callback<SegmentEnd> done) {
    this.replicas = replicas;
    this.segment = segment;
    this.seal = seal;
    this.done = done;
  }

  void start(ClusterView view) {
    for (DiskId replica : segment.placement().replicas()) {
      if (view.countsAsEmpty(replica)) {
        onNotFenced(replica, GIVEN_UP);
      } else {
        replicas.call(
            replica,
            new Fence(segment),
            Callback.of(
                fenced -> onFenced(replica, fenced), failure -> onNotFenced(replica, failure)));
      }
    }
  }

  private void onFenced(DiskId replica, Fence.Fenced fenced) {
    seal.onFence();
    replies.put(replica, fenced);
    if (deciding.isEmpty()) {
      decide();
    } else {
      fillToEnd(replica, fenced); // A late replica may finish before one that is being filled.
    }
  }

  private void onNotFenced(DiskId replica, Failure failure) {
    if (failure.equals(GIVEN_UP) || failure.equals(Fence.BEYOND_REPAIR)) {
      empty.add(replica);
    }
    onFailure(failure);
    if (deciding.isEmpty()) {
      decide();
    }
  }

  private void decide() {
    FenceQuorum quorum = quorumOf(replies.values());
    if (quorum.decides()) {
      deciding = List.copyOf(replies.values());
      replies.forEach(this::fillToEnd);
    } else if (quorum == FenceQuorum.WAITING) {
      List<DiskId> silent = FenceQuorum.silentOf(segment.placement(), replies.values());
      if (silent.size() == failures.size()) {
        Mark.SEAL_WAITS_FOR_A_SILENT_REPLICA.reach();
        seal.onWaitingFor(silent);
        done.fail(failures.getLast());
      }
    }
  }

  private void fillToEnd(DiskId replica, Fence.Fenced held) {
    Fence.Fenced longest = longestOf(deciding);
    if (held.copy().end() >= longest.copy().end()) {
      onCopyComplete();
    } else if (completeCopies < majority()) {
      Mark.SEAL_FILLS_A_SHORTER_COPY.reach();
      replicas.call(
          replica,
          new FillCopy(segment, longest.copy().end(), longest.witness().disk()),
          Callback.of(filled -> onCopyComplete(), this::onFailure));
    }
  }

  private void onCopyComplete() {
    if (++completeCopies == majority()) {
      finish(deciding);
    }
  }

  /** Each replica either completes its copy or fails, so {@code done} completes exactly once. */
  private void onFailure(Failure failure) {
    List<DiskId> all = segment.placement().replicas();
    failures.add(failure);
    if (failures.size() != all.size() - majority() + 1) {
      return;
    }
    if (failure.code() == ErrorCode.DISK_FULL && replies.size() == all.size()) {
      // A fill may have got part of the way, so the lengths are asked for again.
      Gather.<DiskId, Fence.Fenced>all(
          all,
          (replica, fenced) -> replicas.call(replica, new Fence(segment), fenced),
          done.delegateFailure(again -> endWithoutCopying(again, failure)));
    } else {
      done.fail(failure);
    }
  }

  /**
   * Any quorum may decide, so with no room to copy the longest, the shortest copies do, if they are
   * one. The longest of those is on a majority already. If they are no quorum the seal waits for
   * room, but a deletion must not, since it makes room.
   */
  private void endWithoutCopying(List<Fence.Fenced> all, Failure noRoom) {
    all.forEach(fenced -> replies.put(fenced.witness().disk(), fenced));
    long onMajority =
        all.stream()
            .mapToLong(fenced -> fenced.copy().end())
            .sorted()
            .toArray()[all.size() - majority()];
    List<Fence.Fenced> shortest =
        all.stream().filter(fenced -> fenced.copy().end() <= onMajority).toList();
    if (quorumOf(shortest).decides()) {
      Mark.SEAL_ENDS_WITHOUT_COPYING.reach();
      finish(shortest);
    } else if (seal.isForDeletion()) {
      finish(all);
    } else {
      done.fail(noRoom);
    }
  }

  private void finish(List<Fence.Fenced> decisive) {
    CopySummary end = longestOf(decisive).copy();
    Stream<DiskId> mayBeLonger =
        segment.placement().replicas().stream()
            .filter(
                disk -> !replies.containsKey(disk) || replies.get(disk).copy().end() > end.end());
    boolean inDoubt = quorumOf(decisive) == FenceQuorum.ALL_THAT_IS_LEFT;
    // Any tail on a given-up disk is listed. That of a damaged copy is audited, like a failed
    // writer's.
    List<BootHistory> witnesses =
        inDoubt && failures.contains(GIVEN_UP)
            ? List.of()
            : decisive.stream().map(Fence.Fenced::witness).toList();
    done.ok(SegmentEnd.of(segment, end, mayBeLonger, witnesses).foundFrom(decisive, inDoubt));
  }

  private FenceQuorum quorumOf(Collection<Fence.Fenced> answers) {
    return FenceQuorum.of(segment.placement(), answers, empty::contains);
  }

  private static Fence.Fenced longestOf(List<Fence.Fenced> answers) {
    return Collections.max(answers, Comparator.comparingLong(fenced -> fenced.copy().end()));
  }

  private int majority() {
    return segment.placement().majority();
  }
}
