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

  private final StorageFixture fixture;
  private final RandomGenerator random;
  private final TurnHistory<Map<VnodeId, List<Bytes>>> history = new TurnHistory<>(HashMap::new);

  RaftLogWorkload(StorageFixture fixture) {
    this.fixture = fixture;
    this.random = fixture.world.random();
  }

  void turn() {
    inTurn(
        () -> {
          for (int left = random.nextInt(4); left > 0; left--) {
            VnodeId group = new VnodeId(random.nextInt(random.nextInt(6) + 1));
            if (random.nextInt(20) == 0) {
              replace(group);
            } else {
              append(group);
            }
          }
        });
  }

  void checkRecovered() {
    Map<VnodeId, List<Bytes>> recovered = new HashMap<>(fixture.raftLogs().takeRecovered());
    List<Bytes> turns = recovered.remove(TURNS);
    history.keep(turns == null ? 0 : Integer.parseInt(turns.getFirst().toUtf8()));
    assertThat(recovered).isEqualTo(history.model());
    fixture
        .raftLogs()
        .onRewriteRequested(group -> inTurn(group.equals(TURNS) ? () -> {} : () -> replace(group)));
  }

  private void inTurn(Runnable writes) {
    int turn = history.beginTurn();
    writes.run();
    fixture
        .control()
        .defer(
            () -> {
              fixture.raftLogs().replace(TURNS, List.of(Bytes.utf8(Integer.toString(turn))));
              fixture.raftLogs().afterFlush(() -> history.onFlushed(turn));
            });
  }

  private void append(VnodeId group) {
    Bytes record = someRecord();
    fixture.raftLogs().append(group, record);
    history.apply(model -> model.computeIfAbsent(group, id -> new ArrayList<>()).add(record));
  }

  private void replace(VnodeId group) {
    List<Bytes> records = Stream.generate(this::someRecord).limit(random.nextInt(3)).toList();
    fixture.raftLogs().replace(group, records);
    history.apply(
        model ->
            model.compute(group, (id, old) -> records.isEmpty() ? null : new ArrayList<>(records)));
  }

  private Bytes someRecord() {
    return fixture.randomBytes(random.nextInt(400));
  }
}
