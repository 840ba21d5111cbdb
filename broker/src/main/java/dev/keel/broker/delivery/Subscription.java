package dev.keel.broker.delivery;

import dev.keel.broker.access.EndSigner;
import dev.keel.broker.limits.MessageSizes;
import dev.keel.broker.segment.SegmentTail;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.RecordRun;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.wire.Notice;
import dev.keel.storage.SegmentStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One reader's stream of one segment. It reads, has the batch confirmed, and sends it, one batch at
 * a time; so the busier the segment, the larger its batches.
 */
final class Subscription implements SegmentTail.Listener {

  private static final int NEAR_RECORDS = 1000;

  private static final Failure ABANDONED =
      Failure.refused(ErrorCode.MOVED, "The segment's writer has stopped.");

  private final SegmentStore store;
  private final EndSigner signer;
  private final @Nullable StreamPermit streamPermit;
  private final ConnectionSubscriptions connection;
  private final Notice.Subscribe request;
  private final @Nullable SegmentTail tail;
  private final KeyFilter keyFilter;
  private long next;
  private long credit;
  private boolean busy;
  private boolean toldCaughtUp;
  private boolean keepingUp;
  private boolean answered;
  private boolean readsFromDisk;
  private boolean ended;

  /**
   * {@code tail} is the segment's writer, or null if the segment is sealed. Only a group's member
   * has a {@code streamPermit}.
   */
  Subscription(
      SegmentStore store,
      EndSigner signer,
      @Nullable StreamPermit streamPermit,
      ConnectionSubscriptions connection,
      Notice.Subscribe request,
      @Nullable SegmentTail tail) {
    this.store = store;
    this.signer = signer;
    this.streamPermit = streamPermit;
    this.connection = connection;
    this.request = request;
    this.tail = tail;
    this.keyFilter = new KeyFilter(request.from(), tail == null ? KeyRange.ALL : tail.keys());
    this.next = request.from().lowest();
    this.credit = request.windowBytes();
  }

  long stream() {
    return request.stream();
  }

  int steps() {
    return request.from().size();
  }

  void start() {
    if (tail != null) {
      tail.addListener(this);
    }
    proceed();
  }

  void grant(int bytes) {
    credit += bytes;
    proceed();
  }

  void cancel() {
    ended = true;
    connection.remove(this);
    if (tail != null) {
      tail.removeListener(this);
    }
    if (streamPermit != null) {
      streamPermit.close();
    }
  }

  @Override
  public void advanced(List<Batch> fresh) {
    if (keepingUp && !busy && !ended && matchesNextRead(fresh) && connection.hasTailCapacity()) {
      deliver(keyFilter.filter(fresh), fresh.getLast().end());
    } else {
      proceed();
    }
  }

  /** Whether these batches are exactly what the next read would return. */
  private boolean matchesNextRead(List<Batch> batches) {
    return !batches.isEmpty()
        && batches.getFirst().position() == next
        && packedBytes(batches) < Math.min(credit, MessageSizes.DELIVERY_READ_BYTES);
  }

  private static long packedBytes(List<Batch> batches) {
    long bytes = 0;
    for (Batch batch : batches) {
      bytes += batch.packedBytes();
    }
    return bytes;
  }

  void proceed() {
    if (busy || ended) {
      return;
    }
    if (next < limit()) {
      keepingUp = keepingUp && credit > 0 && connection.hasTailCapacity();
      if (keepingUp) {
        read(MessageSizes.DELIVERY_READ_BYTES);
      } else if (credit > 0 && isNearTail()) {
        connection.queuePriorityRead(this);
      } else if (credit > 0) {
        connection.queueCatchUpRead(this);
      }
    } else if (!isGrowing()) {
      end(null);
    } else if (!toldCaughtUp) {
      deliver(List.of(), next);
    }
  }

  @Override
  public void abandoned() {
    end(ABANDONED);
  }

  /** Reads for a lagging stream, now that the budget allows it. */
  void catchUpRead(int availableBytes) {
    if (!busy && !ended && next < limit() && credit > 0) {
      read(Math.min(availableBytes, MessageSizes.DELIVERY_READ_BYTES));
    }
  }

  /** A stream that has been at the tail counts as near it for as long as memory has its records. */
  private boolean isNearTail() {
    return (toldCaughtUp && !readsFromDisk)
        || (next == request.from().lowest() && limit() - next <= NEAR_RECORDS);
  }

  /** A stream is first called caught up only when it has all that has been acknowledged. */
  private long limit() {
    if (tail == null) {
      return request.until();
    }
    return toldCaughtUp ? tail.announced() : tail.committed();
  }

  private boolean isGrowing() {
    return tail != null && !tail.isClosed();
  }

  private void read(int availableBytes) {
    int maxBytes = (int) Math.min(credit, availableBytes);
    busy = true;
    connection.addInFlightBytes(maxBytes, keepingUp);
    readsFromDisk = false;
    answered = false;
    store.read(request.segment(), next, limit(), maxBytes, result -> onRead(result, maxBytes));
    // Memory answers at once.
    if (!answered) {
      readsFromDisk = true;
      connection.throttle().charge(maxBytes);
    }
  }

  private void onRead(Result<List<Batch>> result, int maxBytes) {
    answered = true;
    if (readsFromDisk) {
      long bytes = result instanceof Result.Ok<List<Batch>>(var batches) ? packedBytes(batches) : 0;
      connection.throttle().charge(Math.toIntExact(bytes - maxBytes));
    }
    connection.addInFlightBytes(-maxBytes, keepingUp);
    Callback.<List<Batch>>of(
            batches -> deliver(keyFilter.filter(batches), batches.getLast().end()), this::end)
        .complete(result);
  }

  private void deliver(List<RecordRun> runs, long reached) {
    SignedEnd signedEnd =
        tail == null || streamPermit == null
            ? null
            : signer.sign(request.segment().topic(), tail.keys(), tail.committed());
    Notice.Deliver delivery =
        new Notice.Deliver(
            request.stream(), runs, reached, isGrowing() && reached >= limit(), signedEnd);
    int weight = delivery.weight();
    if (keepingUp) {
      connection.throttle().onLiveDelivery(weight);
    } else {
      connection.chargeRead(weight);
    }
    KeyRange active = tail != null && isGrowing() ? tail.keys() : null;
    if (streamPermit == null || (streamPermit.hasPermit() && isCoveredByPermit(reached))) {
      send(delivery, weight);
      return;
    }
    busy = true;
    connection.addInFlightBytes(weight, keepingUp);
    streamPermit.confirm(
        active,
        result -> {
          connection.addInFlightBytes(-weight, keepingUp);
          Callback.<Done>of(allowed -> send(delivery, weight), this::end).complete(result);
        });
  }

  /** A permit ends with its writer, and a fence at any one follower ends what it covers. */
  private boolean isCoveredByPermit(long position) {
    return tail != null && isGrowing() && position <= tail.onAllFollowers();
  }

  private void send(Notice.Deliver delivery, int weight) {
    if (!ended) {
      connection.deliver(delivery);
      next = delivery.next();
      credit -= weight;
      toldCaughtUp |= delivery.caughtUp();
      keepingUp = delivery.caughtUp();
      busy = false;
      if (next < limit() || !isGrowing() || !toldCaughtUp) {
        connection.resumeSoon(this);
      }
    }
  }

  void end(@Nullable Failure failure) {
    if (!ended) {
      cancel();
      connection.send(new Notice.End(request.stream(), failure));
    }
  }
}
