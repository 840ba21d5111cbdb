package dev.keel.broker.segment;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest.Copy;
import dev.keel.storage.SegmentStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Reads this broker's copies for replicas that are filling theirs. After a loss, hundreds may turn
 * to the same few brokers, so those that are in no hurry take turns.
 */
final class Lender {
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int MAX_WAITING = 256;

  private record Turn(Copy request, Callback<Copy.Batches> done) {}

  private final SegmentStore store;
  private final Pace pace;
  private final Deque<Turn> turns = new ArrayDeque<>();

  Lender(DataContext context) {
    this.store = context.store();
    this.pace = new Pace(context.loop());
  }

  void lend(Copy request, Callback<Copy.Batches> done) {
    if (request.urgent()) {
      read(request, done);
    } else if (turns.size() >= MAX_WAITING) {
      done.refuse(ErrorCode.OVERLOADED, "Too many replicas are copying from this one.");
    } else {
      turns.add(new Turn(request, done));
      if (turns.size() == 1) {
        serveFirst();
      }
    }
  }

  private void serveFirst() {
    Turn turn = turns.element();
    read(
        turn.request(),
        result -> {
          turn.done().complete(result);
          pace.after(
              result instanceof Result.Ok<Copy.Batches>(var lent) ? lent.batches() : List.of(),
              this::endTurn);
        });
  }

  private void endTurn() {
    turns.remove();
    if (!turns.isEmpty()) {
      serveFirst();
    }
  }

  private void read(Copy request, Callback<Copy.Batches> done) {
    store.read(
        request.segment(),
        request.from(),
        request.until(),
        Math.clamp(request.maxBytes(), 1, MAX_READ_BYTES),
        result -> done.complete(result.map(Copy.Batches::new)));
  }
}
