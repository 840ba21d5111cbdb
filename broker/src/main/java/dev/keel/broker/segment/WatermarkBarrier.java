package dev.keel.broker.segment;

import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest.SaveWatermarks;
import dev.keel.runtime.Deferred;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Has one replica flush the other replicas' watermarks, for all the segments that this broker
 * writes. One request is in flight at a time, and the next serves all who have asked meanwhile.
 */
final class WatermarkBarrier {
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);

  private final DataContext context;
  private final DiskId replica;
  private final Deferred sending;
  private final Set<DiskId> relayed = new LinkedHashSet<>();
  private List<Callback<Done>> waiting = new ArrayList<>();
  private boolean inFlight;

  WatermarkBarrier(DataContext context, DiskId replica) {
    this.context = context;
    this.replica = replica;
    this.sending = new Deferred(context.loop(), this::send);
  }

  /** Covers the writer's watermark as it is now, and the last that it has of these followers. */
  void await(List<DiskId> followers, Callback<Done> done) {
    relayed.addAll(followers);
    waiting.add(done);
    sending.request();
  }

  private void send() {
    if (inFlight || waiting.isEmpty()) {
      return;
    }
    inFlight = true;
    List<Callback<Done>> served = waiting;
    waiting = new ArrayList<>();
    relayed.remove(replica);
    List<FlushWatermark> watermarks =
        relayed.stream().map(context.watermarks()::lastOf).filter(Objects::nonNull).toList();
    relayed.clear();
    Callback<Done> answered =
        result -> {
          if (result instanceof Result.Ok<Done>) {
            finish(served, result);
          } else {
            context.loop().schedule(PAUSE_AFTER_FAILURE, () -> finish(served, result));
          }
        };
    if (replica.equals(context.self())) {
      context.watermarks().save(List.of(), answered);
    } else {
      context.peers().call(replica, new SaveWatermarks(watermarks), answered);
    }
  }

  private void finish(List<Callback<Done>> served, Result<Done> result) {
    inFlight = false;
    served.forEach(done -> done.complete(result));
    sending.request();
  }
}
