package dev.keel.broker.topic.seal;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.BootHistory;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a segment's end without its writer, by fencing its replicas, like BookKeeper's ledger
 * recovery.
 *
 * <p>An acknowledged record was flushed by a majority before they were fenced. Any other majority
 * includes one of them, so the longest reply of a majority reaches past every such record; and with
 * a majority fenced, the writer can get no more acknowledged. That reply may also hold records that
 * only one replica has, so they are copied to a majority before anyone is shown them.
 */
final class SegmentFencing {
  /** Makes one attempt at a replica. */
  interface Caller {
    <R> void call(DiskId replica, DataRequest<R> request, Callback<R> done);
  }

  private final Caller replicas;
  private final Segment segment;
  private final Runnable onFence;
  private final Callback<SegmentEnd> done;
  private final Map<DiskId, CopySummary> replies = new LinkedHashMap<>();
  private final List<Fence.Fenced> deciding = new ArrayList<>();
  private Map.@Nullable Entry<DiskId, CopySummary> longest;
  private int completeCopies;
  private int failures;

  /** {@code onFence} runs for each replica that has flushed its fence. */
  SegmentFencing(Caller replicas, Segment segment, Runnable onFence, Callback<SegmentEnd> done) {
    this.replicas = replicas;
    this.segment = segment;
    this.onFence = onFence;
    this.done = done;
  }

  void start() {
    for (DiskId replica : segment.placement().replicas()) {
      replicas.call(
          replica,
          new Fence(segment),
          Callback.of(fenced -> onFenced(replica, fenced), this::onFailure));
    }
  }

  private void onFenced(DiskId replica, Fence.Fenced fenced) {
    CopySummary summary = fenced.copy();
    if (longest == null) {
      deciding.add(fenced);
    }
    onFence.run();
    replies.put(replica, summary);
    if (longest != null) {
      fillToEnd(
          replica, summary,
          longest); // A late replica may finish before one that is still being filled.
    } else if (replies.size() == majority()) {
      var chosen =
          Collections.max(
              replies.entrySet(), Comparator.comparingLong(reply -> reply.getValue().end()));
      longest = chosen;
      replies.forEach((each, held) -> fillToEnd(each, held, chosen));
    }
  }

  private void fillToEnd(DiskId replica, CopySummary held, Map.Entry<DiskId, CopySummary> chosen) {
    CopySummary end = chosen.getValue();
    if (held.end() >= end.end()) {
      onCopyComplete(end);
    } else if (completeCopies < majority()) {
      Mark.SEAL_FILLS_A_SHORTER_COPY.reach();
      replicas.call(
          replica,
          new FillCopy(segment, end.end(), chosen.getKey()),
          Callback.of(filled -> onCopyComplete(end), this::onFailure));
    }
  }

  private void onCopyComplete(CopySummary end) {
    if (++completeCopies == majority()) {
      Stream<DiskId> mayBeLonger =
          segment.placement().replicas().stream()
              .filter(disk -> !replies.containsKey(disk) || replies.get(disk).end() > end.end());
      finish(end, mayBeLonger, deciding);
    }
  }

  /** Each replica either completes its copy or fails, so {@code done} completes exactly once. */
  private void onFailure(Failure failure) {
    List<DiskId> all = segment.placement().replicas();
    if (++failures != all.size() - majority() + 1) {
      return;
    }
    if (failure.code() == ErrorCode.DISK_FULL && replies.size() == all.size()) {
      // A fill may have got part of the way, so the lengths are asked for again.
      Gather.<DiskId, Fence.Fenced>all(
          all,
          (replica, fenced) -> replicas.call(replica, new Fence(segment), fenced),
          done.delegateFailure(this::endWithoutCopying));
    } else {
      done.fail(failure);
    }
  }

  /**
   * Any majority may decide, so with no room to copy the longest, the shortest copies do. The
   * longest of those is on a majority already.
   */
  private void endWithoutCopying(List<Fence.Fenced> all) {
    Mark.SEAL_ENDS_WITHOUT_COPYING.reach();
    List<Fence.Fenced> shortest =
        all.stream()
            .sorted(Comparator.comparingLong(fenced -> fenced.copy().end()))
            .limit(majority())
            .toList();
    CopySummary end = shortest.getLast().copy();
    Stream<DiskId> longer =
        all.stream()
            .filter(fenced -> fenced.copy().end() > end.end())
            .map(fenced -> fenced.witness().disk());
    finish(end, longer, shortest);
  }

  private void finish(CopySummary end, Stream<DiskId> mayBeLonger, List<Fence.Fenced> decisive) {
    List<BootHistory> witnesses = decisive.stream().map(Fence.Fenced::witness).toList();
    done.ok(SegmentEnd.of(segment, end, mayBeLonger, witnesses).foundFrom(decisive));
  }

  private int majority() {
    return segment.placement().majority();
  }
}
