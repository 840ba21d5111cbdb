package dev.keel.broker.liveness;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.Request.EchoRow;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks a row of the {@link Quorum} on behalf of others. Those whose requests arrive during one
 * pause share the next round, whose echoes are sent after all of them arrived.
 */
final class RowEchoes {
  /** It holds the echoes that a loop sends to 500 a second, in a cluster of any size. */
  private static final Duration PAUSE_PER_CALL = Duration.ofMillis(2);

  private record Asker(int enough, Callback<EchoRow.Reached> done) {}

  private final class Round {
    private final List<Asker> askers;
    private final List<DiskId> reached = new ArrayList<>();
    private int outstanding;

    Round(List<Asker> askers) {
      this.askers = askers;
    }

    void begin(List<DiskId> row) {
      outstanding = row.size();
      for (DiskId disk : row) {
        if (disk.equals(self)) {
          note(disk, true);
        } else {
          peers.call(disk, new Request.Echo(), result -> note(disk, result instanceof Result.Ok));
        }
      }
    }

    private void note(DiskId disk, boolean answered) {
      outstanding--;
      if (answered) {
        reached.add(disk);
      }
      for (var each = askers.iterator(); each.hasNext(); ) {
        Asker asker = each.next();
        if (outstanding == 0 || reached.size() >= asker.enough()) {
          each.remove();
          asker.done().ok(new EchoRow.Reached(List.copyOf(reached)));
        }
      }
    }
  }

  private final Loop loop;
  private final DiskId self;
  private final ConnectionPool peers;

  /** The rows that are in a pause. There are several only while brokers differ about the roster. */
  private final Map<List<DiskId>, List<Asker>> waiting = new HashMap<>();

  RowEchoes(Loop loop, DiskId self, ConnectionPool peers) {
    this.loop = loop;
    this.self = self;
    this.peers = peers;
  }

  /** The time from one round of so many calls to the next. It doubles once in congestion. */
  static Duration pauseAfter(int calls, ConnectionPool peers) {
    return PAUSE_PER_CALL.multipliedBy(peers.timeoutDoublings() > 0 ? 2L * calls : calls);
  }

  void ask(EchoRow request, Callback<EchoRow.Reached> done) {
    if (!request.row().contains(self)) {
      done.refuse(ErrorCode.BAD_REQUEST, "This broker is not in that row.");
      return;
    }
    boolean pausing = waiting.containsKey(request.row());
    waiting
        .computeIfAbsent(request.row(), row -> new ArrayList<>())
        .add(new Asker(request.enough(), done));
    if (!pausing) {
      beginRound(request.row());
    }
  }

  private void beginRound(List<DiskId> row) {
    List<Asker> askers = waiting.remove(row);
    if (askers != null && !askers.isEmpty()) {
      waiting.put(row, new ArrayList<>());
      loop.schedule(pauseAfter(row.size(), peers), () -> beginRound(row));
      new Round(askers).begin(row);
    }
  }
}
