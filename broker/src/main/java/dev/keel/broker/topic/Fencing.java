package dev.keel.broker.topic;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.Tally;
import dev.keel.protocol.wire.DataRequest.Fence;
import dev.keel.protocol.wire.DataRequest.Fill;
import dev.keel.runtime.rpc.Links;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a segment's end without its writer.
 *
 * <p>An acknowledged record was flushed by a majority before they were fenced. Any other majority
 * includes one of them, so the longest reply of a majority reaches past every such record; and with
 * a majority fenced, the writer can get no more acknowledged. That reply may also hold records that
 * only one replica has, so they are copied to a majority before anyone is shown them.
 */
final class Fencing {
  private final Links replicas;
  private final Segment segment;
  private final Runnable onFence;
  private final Callback<Tally> done;
  private final Map<DiskId, Tally> replies = new LinkedHashMap<>();
  private Map.@Nullable Entry<DiskId, Tally> longest;
  private int holders;
  private int failures;

  /** {@code onFence} hears of each replica that has flushed its fence. */
  Fencing(Links replicas, Segment segment, Runnable onFence, Callback<Tally> done) {
    this.replicas = replicas;
    this.segment = segment;
    this.onFence = onFence;
    this.done = done;
  }

  void start() {
    for (DiskId replica : segment.placement().replicas()) {
      replicas.call(
          replica, new Fence(segment), Callback.of(tally -> fenced(replica, tally), this::failed));
    }
  }

  private void fenced(DiskId replica, Tally tally) {
    onFence.run();
    replies.put(replica, tally);
    if (longest != null) {
      bringUp(replica, tally, longest); // It may be quicker than one that is still being filled.
    } else if (replies.size() == majority()) {
      var chosen =
          Collections.max(
              replies.entrySet(), Comparator.comparingLong(reply -> reply.getValue().end()));
      longest = chosen;
      replies.forEach((each, held) -> bringUp(each, held, chosen));
    }
  }

  private void bringUp(DiskId replica, Tally held, Map.Entry<DiskId, Tally> chosen) {
    Tally end = chosen.getValue();
    if (held.end() >= end.end()) {
      holds(end);
    } else if (holders < majority()) {
      replicas.call(
          replica,
          new Fill(segment, end.end(), chosen.getKey()),
          Callback.of(filled -> holds(end), this::failed));
    }
  }

  private void holds(Tally end) {
    if (++holders == majority()) {
      done.ok(end);
    }
  }

  /**
   * Each replica either comes to hold the records or fails, so exactly one of the two ends is
   * reached.
   */
  private void failed(Failure failure) {
    if (++failures == segment.placement().replicas().size() - majority() + 1) {
      done.fail(failure);
    }
  }

  private int majority() {
    return segment.placement().majority();
  }
}
