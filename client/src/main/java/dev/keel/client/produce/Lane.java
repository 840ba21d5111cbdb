package dev.keel.client.produce;

import dev.keel.client.session.Session;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.runtime.Deferred;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pipeline from one producer to one active segment. Each batch names the one before it, so the
 * writer takes none out of turn. At the first failure the lane is broken: it sends no more, waits
 * for its answers, and hands everything unacknowledged back to be sent again in order.
 */
final class Lane {
  private static final int MAX_BATCHES_IN_FLIGHT = 8;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int PACKING_BYTES = 12;
  private static final Failure RETIRED =
      Failure.refused(ErrorCode.MOVED, "The range has been merged.");

  private static final class InFlight {
    final List<Outgoing> records;
    @Nullable Result<Done> result;

    InFlight(List<Outgoing> records) {
      this.records = records;
    }
  }

  private final Session session;
  private final Outbox outbox;
  private final ProducerId producer;
  private final Leg leg;
  private final Deferred sending;
  private final Deque<Outgoing> unsent = new ArrayDeque<>();
  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private final List<Outgoing> unacknowledged = new ArrayList<>();
  private @Nullable Failure broken;
  private boolean proven;

  Lane(Session session, Outbox outbox, ProducerId producer, Leg leg) {
    this.session = session;
    this.outbox = outbox;
    this.producer = producer;
    this.leg = leg;
    this.sending = new Deferred(session.loop(), this::send);
  }

  KeyRange range() {
    return leg.range();
  }

  SegmentId segment() {
    return leg.segment();
  }

  void add(Outgoing record) {
    unsent.add(record);
    sending.request();
  }

  /** Breaks the lane, because its segment is known to be sealed. */
  void retire() {
    broken = RETIRED;
    proceed();
  }

  /** Gives up everything at once, without waiting to hear what became of the batches in flight. */
  List<Outgoing> stop() {
    while (!inFlight.isEmpty()) {
      takeBack(inFlight.removeFirst().records, true);
    }
    unacknowledged.addAll(unsent);
    unsent.clear();
    List<Outgoing> all = List.copyOf(unacknowledged);
    unacknowledged.clear();
    return all;
  }

  private void send() {
    while (broken == null && !unsent.isEmpty() && inFlight.size() < MAX_BATCHES_IN_FLIGHT) {
      long previous = inFlight.isEmpty() ? 0 : inFlight.getLast().records.getLast().sequence;
      InFlight batch = new InFlight(new ArrayList<>());
      int bytes = 0;
      do {
        batch.records.add(unsent.removeFirst());
        bytes += (int) batch.records.getLast().size + PACKING_BYTES;
      } while (!unsent.isEmpty() && bytes + unsent.getFirst().size <= BATCH_BYTES);
      inFlight.add(batch);
      session
          .links()
          .call(
              leg.sources().getFirst(),
              pack(batch.records, bytes, previous),
              result -> answered(batch, result));
    }
  }

  private Produce pack(List<Outgoing> records, int bytes, long previous) {
    RecordPacker packer = new RecordPacker(bytes);
    long[] sequences = new long[records.size()];
    for (int i = 0; i < sequences.length; i++) {
      packer.add(records.get(i).record);
      sequences[i] = records.get(i).sequence;
    }
    return new Produce(leg.segment(), producer, previous, sequences, packer.finish());
  }

  /** Answers count in the order of their batches, so that acknowledgments are reported in order. */
  private void answered(InFlight batch, Result<Done> result) {
    if (!inFlight.contains(batch)) {
      return; // The lane was stopped.
    }
    batch.result = result;
    while (!inFlight.isEmpty() && inFlight.getFirst().result != null) {
      InFlight oldest = inFlight.removeFirst();
      if (oldest.result instanceof Result.Failed<Done>(var failure)) {
        broken = broken == null ? failure : broken;
        takeBack(oldest.records, !failure.isRefusal());
      } else if (unacknowledged.isEmpty()) {
        outbox.acknowledged(oldest.records, !proven);
        proven = true;
      } else {
        takeBack(oldest.records, true);
      }
    }
    proceed();
  }

  private void takeBack(List<Outgoing> records, boolean maybeStored) {
    records.forEach(record -> record.maybeStored |= maybeStored);
    unacknowledged.addAll(records);
  }

  private void proceed() {
    if (broken != null && inFlight.isEmpty()) {
      outbox.dissolve(this, stop(), broken);
    } else if (!unsent.isEmpty()) {
      sending.request();
    }
  }
}
