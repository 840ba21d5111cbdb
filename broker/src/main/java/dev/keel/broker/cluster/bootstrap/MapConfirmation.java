package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest.CheckDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks the serving disks whether they have a map, at this moment. Gossip cannot say: a restored
 * copy is up under the id of the disk that it replaces, and a stopped disk seems up for a while.
 */
final class MapConfirmation {
  static final Failure TOO_FEW =
      Failure.refused(ErrorCode.UNAVAILABLE, "Too few brokers are up to confirm this map.");

  /** Less than the wait of the broker that pulls the map. */
  private static final Duration PATIENCE = Duration.ofMillis(1_500);

  private final DiskHistory self;
  private final MemberList members;
  private final RollbackWitness witness;
  private final TimedCalls calls;

  MapConfirmation(DiskHistory self, MemberList members, RollbackWitness witness, TimedCalls calls) {
    this.self = self;
    this.members = members;
    this.witness = witness;
    this.calls = calls;
  }

  /** Answers with the map as soon as most of them have it or a later one of the same history. */
  void confirm(ClusterMap map, Callback<ClusterMap> done) {
    List<Broker> serving = map.serving();
    var tally = new Tally(serving.size(), most -> complete(map, most, done));
    serving.forEach(broker -> ask(broker.disk(), map, tally::count));
  }

  private static void complete(ClusterMap map, boolean isConfirmed, Callback<ClusterMap> done) {
    if (isConfirmed) {
      done.ok(map);
    } else {
      done.fail(TOO_FEW);
    }
  }

  private void ask(DiskId disk, ClusterMap map, Consumer<Boolean> agrees) {
    MemberState peer = members.of(disk);
    if (disk.equals(self.disk())) {
      agrees.accept(true);
    } else if (peer == null || !members.isUp(disk)) {
      agrees.accept(false);
    } else {
      calls.call(
          peer.address(),
          new CheckDisk(map.lineage().origin(), self, map.epoch()),
          PATIENCE,
          Callback.of(
              verdict -> {
                boolean hasMap =
                    verdict.history().disk().equals(disk)
                        && verdict.epoch() >= map.epoch()
                        && !verdict.neverHadCaller();
                witness.examine(verdict.history(), behind -> agrees.accept(hasMap && !behind));
              },
              failure -> agrees.accept(false)));
    }
  }

  /** Reports once, when most have agreed or no longer can. */
  private static final class Tally {
    private final Consumer<Boolean> done;
    private int ayesNeeded;
    private int noesNeeded;

    Tally(int voters, Consumer<Boolean> done) {
      this.done = done;
      this.ayesNeeded = voters / 2 + 1;
      this.noesNeeded = voters - voters / 2;
    }

    void count(boolean agrees) {
      int needed = agrees ? --ayesNeeded : --noesNeeded;
      if (needed == 0) {
        done.accept(agrees);
      }
    }
  }
}
