package dev.keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Random use of {@link RaftLogStore}, with what each recovery finds checked against a model. */
final class RaftLogWorkload {
  /** Holds the number of the last turn, which says how many turns survived a crash. */
  private static final VnodeId TURNS = new VnodeId(99);

  private final StorageFixture rig;
  private final RandomGenerator random;
  private final TurnHistory<Map<VnodeId, List<Bytes>>> history = new TurnHistory<>(HashMap::new);

  RaftLogWorkload(StorageFixture rig) {
    this.rig = rig;
    this.random = rig.world.random();
  }

  void turn() {
    inTurn(
        () -> {
          for (int left = random.nextInt(4); left > 0; left--) {
            VnodeId ledger = new VnodeId(random.nextInt(random.nextInt(6) + 1));
            if (random.nextInt(20) == 0) {
              replace(ledger);
            } else {
              append(ledger);
            }
          }
        });
  }

  void checkRecovered() {
    Map<VnodeId, List<Bytes>> recovered = new HashMap<>(rig.raftLogs().takeRecovered());
    List<Bytes> turns = recovered.remove(TURNS);
    history.keep(turns == null ? 0 : Integer.parseInt(turns.getFirst().toUtf8()));
    assertThat(recovered).isEqualTo(history.model());
    rig.raftLogs()
        .onRewriteRequested(
            ledger -> inTurn(ledger.equals(TURNS) ? () -> {} : () -> replace(ledger)));
  }

  private void inTurn(Runnable writes) {
    int turn = history.beginTurn();
    writes.run();
    rig.control()
        .defer(
            () -> {
              rig.raftLogs().replace(TURNS, List.of(Bytes.utf8(Integer.toString(turn))));
              rig.raftLogs().afterFlush(() -> history.onFlushed(turn));
            });
  }

  private void append(VnodeId ledger) {
    Bytes record = someRecord();
    rig.raftLogs().append(ledger, record);
    history.apply(model -> model.computeIfAbsent(ledger, id -> new ArrayList<>()).add(record));
  }

  private void replace(VnodeId ledger) {
    List<Bytes> records = Stream.generate(this::someRecord).limit(random.nextInt(3)).toList();
    rig.raftLogs().replace(ledger, records);
    history.apply(
        model ->
            model.compute(
                ledger, (id, old) -> records.isEmpty() ? null : new ArrayList<>(records)));
  }

  private Bytes someRecord() {
    return rig.randomBytes(random.nextInt(400));
  }
}
