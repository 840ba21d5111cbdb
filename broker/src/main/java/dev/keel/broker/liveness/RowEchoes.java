package dev.keel.broker.liveness;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterMap.FormerDisk;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request.Echo;
import dev.keel.protocol.wire.Request.EchoRow;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Asks a row of the {@link Quorum} on behalf of others. Those whose requests arrive during one
 * pause share the next round, whose echoes are sent after all of them arrived.
 */
final class RowEchoes {
  /** It holds the echoes that a loop sends to 500 a second, in a cluster of any size. */
  private static final Duration PAUSE_PER_CALL = Duration.ofMillis(2);

  private record Asker(int enough, long epoch, Callback<EchoRow.Reached> done) {}

  private final class Round {
    private final List<Asker> askers;
    private final List<DiskId> reached = new ArrayList<>();
    private final Set<FormerDisk> givenUp = new LinkedHashSet<>();
    private int outstanding;

    Round(List<Asker> askers) {
      this.askers = askers;
    }

    void begin(List<DiskId> row) {
      outstanding = row.size();
      var echo = new Echo(askers.stream().mapToLong(Asker::epoch).min().orElseThrow());
      for (DiskId disk : row) {
        if (disk.equals(self)) {
          note(disk, ownAnswer.apply(echo));
        } else {
          peers.call(disk, echo, result -> note(disk, result));
        }
      }
    }

    private void note(DiskId disk, Result<Echo.Heard> result) {
      outstanding--;
      if (result instanceof Result.Ok<Echo.Heard>(var heard)) {
        reached.add(disk);
        givenUp.addAll(heard.givenUp());
      }
      for (var each = askers.iterator(); each.hasNext(); ) {
        Asker asker = each.next();
        if (outstanding == 0 || reached.size() >= asker.enough()) {
          each.remove();
          asker.done().ok(new EchoRow.Reached(List.copyOf(reached), List.copyOf(givenUp)));
        }
      }
    }
  }

  private final Loop loop;
  private final DiskId self;
  private final ConnectionPool peers;
  private final Function<Echo, Result<Echo.Heard>> ownAnswer;

  /** The rows that are in a pause. There are several only while brokers differ about the roster. */
  private final Map<List<DiskId>, List<Asker>> waiting = new HashMap<>();

  RowEchoes(
      Loop loop, DiskId self, ConnectionPool peers, Function<Echo, Result<Echo.Heard>> ownAnswer) {
    this.loop = loop;
    this.self = self;
    this.peers = peers;
    this.ownAnswer = ownAnswer;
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
        .add(new Asker(request.enough(), request.epoch(), done));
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
