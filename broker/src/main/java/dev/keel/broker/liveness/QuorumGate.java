package dev.keel.broker.liveness;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds each request until a {@link Quorum} of the roster has answered an echo that was sent after
 * the request arrived. So a minority refuses from its first instant. Requests keep their order, and
 * those that arrive during one round share the next. Each loop has one.
 *
 * <p>An answer does not count if it says that this broker has been given up in a map that it has
 * yet to act on. A machine that was suspended with its clocks has no other way to know that its
 * ranges may have been revived.
 */
public final class QuorumGate implements QuorumCheck {
  /** A round's first attempt does not wait for the slowest of so many brokers of a row. */
  private static final int BROKERS_PER_STRAGGLER = 5;

  /** Once the peers are known to be down, refusals would be as quick as clients' first retries. */
  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(250);

  private record Held(Callback<?> done, Runnable serve) {}

  /** One call to each row. The last attempt of a round waits for every broker that may answer. */
  private final class Attempt {
    private final Quorum quorum;
    private final List<Held> held;
    private final boolean last;
    private final Set<BrokerId> answered = new HashSet<>();
    private final Set<BrokerId> possible = new HashSet<>();
    private final long epoch = map == null ? Long.MAX_VALUE : map.epoch();
    private boolean over;

    Attempt(Quorum quorum, List<Held> held, boolean last) {
      this.quorum = quorum;
      this.held = held;
      this.last = last;
    }

    void begin() {
      quorum.rows().forEach(row -> row.forEach(broker -> possible.add(broker.id())));
      quorum.rows().forEach(this::ask);
    }

    private void ask(List<Broker> row) {
      List<DiskId> disks = row.stream().map(Broker::disk).toList();
      if (quorum.isAskedDirectly()) {
        askDirectly(row.getFirst());
        return;
      }
      var request =
          new EchoRow(disks, row.size() - (last ? 0 : row.size() / BROKERS_PER_STRAGGLER), epoch);
      Callback<EchoRow.Reached> done =
          Callback.of(
              reached -> noteRelayed(row, counted(reached.disks(), reached.givenUp())),
              failure -> note(row, List.of()));
      DiskId relay = relayAmong(disks);
      if (relay == null) {
        note(row, List.of());
      } else if (relay.equals(self)) {
        rowEchoes.ask(request, done);
      } else {
        peers.call(relay, request, done);
      }
    }

    private void askDirectly(Broker broker) {
      List<Broker> row = List.of(broker);
      peers.call(
          broker.disk(),
          new Echo(epoch),
          Callback.of(
              heard -> note(row, counted(List.of(broker.disk()), heard.givenUp())),
              failure -> note(row, List.of())));
    }

    private List<DiskId> counted(List<DiskId> reached, List<FormerDisk> givenUp) {
      return givenUp.stream().anyMatch(each -> each.isNewsTo(self, epoch)) ? List.of() : reached;
    }

    /** A relay may be cut off from a broker that this one can reach, and may need. */
    private void noteRelayed(List<Broker> row, List<DiskId> reached) {
      boolean relayedHere = row.stream().anyMatch(broker -> broker.disk().equals(self));
      List<Broker> doubtful =
          row.stream()
              .filter(broker -> last && !relayedHere && !reached.contains(broker.disk()))
              .filter(
                  broker -> quorum.alive().contains(broker.disk()) && !peers.isDown(broker.disk()))
              .toList();
      note(row.stream().filter(broker -> !doubtful.contains(broker)).toList(), reached);
      if (!over) {
        doubtful.forEach(this::askDirectly);
      }
    }

    /** Only the last attempt tries one that is thought dead, or all would dial a lost zone. */
    private @Nullable DiskId relayAmong(List<DiskId> row) {
      if (row.contains(self)) {
        return self;
      }
      int first = Math.floorMod(quorum.column() + refusedRounds, row.size());
      for (int i = 0; i < row.size(); i++) {
        DiskId disk = row.get((first + i) % row.size());
        if (quorum.alive().contains(disk) && !peers.isDown(disk)) {
          return disk;
        }
      }
      return last ? row.get(first) : null;
    }

    private void note(List<Broker> row, List<DiskId> reached) {
      if (over) {
        return;
      }
      for (Broker broker : row) {
        if (reached.contains(broker.disk())) {
          answered.add(broker.id());
        } else {
          possible.remove(broker.id());
        }
      }
      boolean succeeded = quorum.isReachedBy().test(answered);
      over = succeeded || !quorum.isReachedBy().test(possible);
      if (succeeded) {
        end(held, true);
      } else if (over && last) {
        Mark.ECHO_ROUND_FINDS_NO_QUORUM.reach();
        refusedRounds++;
        pause(PAUSE_AFTER_REFUSAL);
        end(held, false);
      } else if (over) {
        new Attempt(quorum, held, true).begin();
      }
    }
  }

  private final Loop loop;
  private final DiskId self;
  private final MajorityProof proof;
  private final ConnectionPool peers;
  private final RowEchoes rowEchoes;
  private @Nullable ClusterMap map;
  private List<Held> next = new ArrayList<>();
  private boolean asking;
  private int pauses;

  /** Each moves on to the next column, since a relay that answers may be cut off from its row. */
  private int refusedRounds;

  public QuorumGate(Loop loop, DiskId self, MajorityProof proof, ConnectionPool peers) {
    this.loop = loop;
    this.self = self;
    this.proof = proof;
    this.peers = peers;
    this.rowEchoes = new RowEchoes(loop, self, peers, this::answer);
  }

  /** Takes a map that is on disk, in the turn in which this loop acts on it. */
  public void update(ClusterMap current) {
    map = current;
  }

  @Override
  public void pass(Callback<?> done, Runnable serve) {
    if (!asking && pauses == 0 && proof.quorumToAsk() == null) {
      serve.run();
    } else {
      next.add(new Held(done, serve));
      beginRoundIfDue();
    }
  }

  /** This gate in a small cluster. A large one's rounds are too dear to make on two loops. */
  public QuorumCheck orInLargeCluster(QuorumCheck shared) {
    return (done, serve) -> {
      Quorum quorum = proof.quorumToAsk();
      (quorum == null || quorum.isAskedDirectly() ? this : shared).pass(done, serve);
    };
  }

  /** A broker that is starting must not vouch for one that it knew to be lost. */
  public Result<Echo.Heard> answer(Echo echo) {
    return map == null
        ? Result.refused(ErrorCode.UNAVAILABLE, "The broker has not found its cluster yet.")
        : Result.ok(new Echo.Heard(map.givenUpAfter(echo.epoch())));
  }

  /** This broker's part in the rounds of others. */
  public void answer(EchoRow request, Callback<EchoRow.Reached> done) {
    rowEchoes.ask(request, done);
  }

  private void beginRoundIfDue() {
    if (asking || pauses > 0 || next.isEmpty()) {
      return;
    }
    List<Held> held = next;
    next = new ArrayList<>();
    asking = true;
    Quorum quorum = proof.quorumToAsk();
    if (quorum == null) {
      end(held, true);
      return;
    }
    if (!quorum.isAskedDirectly()) {
      pause(RowEchoes.pauseAfter(quorum.rows().size(), peers));
    }
    new Attempt(quorum, held, quorum.isAskedDirectly()).begin();
  }

  private void pause(Duration duration) {
    pauses++;
    loop.schedule(
        duration,
        () -> {
          pauses--;
          beginRoundIfDue();
        });
  }

  private void end(List<Held> held, boolean reached) {
    for (Held request : held) {
      if (reached) {
        request.serve().run();
      } else {
        request.done().fail(MajorityProof.EXPIRED);
      }
    }
    asking = false;
    beginRoundIfDue();
  }
}
