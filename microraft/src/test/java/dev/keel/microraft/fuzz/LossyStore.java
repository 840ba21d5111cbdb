package dev.keel.microraft.fuzz;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store that keeps, in a crash, only some prefix of what was written since the last flush. */
final class LossyStore implements RaftStore {
  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private final List<Runnable> unflushed = new ArrayList<>();
  private final NavigableMap<Long, LogEntry> entries = new TreeMap<>();
  private final NavigableMap<Long, Map<Integer, SnapshotChunk>> snapshots = new TreeMap<>();
  private RaftTermPersistentState term =
      MODELS.createRaftTermPersistentStateBuilder().setTerm(0).build();
  private @Nullable RaftEndpointPersistentState endpoint;
  private @Nullable RaftGroupMembersView founders;

  void crash(Random random) {
    unflushed.subList(random.nextInt(unflushed.size() + 1), unflushed.size()).clear();
    flush();
  }

  Optional<RestoredRaftState> restore() {
    if (endpoint == null || founders == null) {
      return Optional.empty();
    }
    snapshots
        .values()
        .removeIf(
            chunks -> chunks.size() < chunks.values().iterator().next().getSnapshotChunkCount());
    SnapshotEntry snapshot = snapshots.isEmpty() ? null : join(snapshots.lastEntry().getValue());
    return Optional.of(
        new RestoredRaftState(endpoint, founders, term, snapshot, List.copyOf(entries.values())));
  }

  private static SnapshotEntry join(Map<Integer, SnapshotChunk> byNumber) {
    List<SnapshotChunk> chunks = List.copyOf(byNumber.values());
    SnapshotChunk first = chunks.getFirst();
    return MODELS
        .createSnapshotEntryBuilder()
        .setIndex(first.getIndex())
        .setTerm(first.getTerm())
        .setGroupMembersView(first.getGroupMembersView())
        .setSnapshotChunks(chunks)
        .build();
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    flush();
    endpoint = state;
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    flush();
    founders = members;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    flush();
    term = state;
  }

  @Override
  public void persistLogEntries(List<LogEntry> added) {
    added.forEach(entry -> unflushed.add(() -> entries.put(entry.getIndex(), entry)));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    unflushed.add(
        () ->
            snapshots
                .computeIfAbsent(chunk.getIndex(), unused -> new TreeMap<>())
                .put(chunk.getSnapshotChunkIndex(), chunk));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    unflushed.add(() -> entries.tailMap(index, true).clear());
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    unflushed.add(() -> entries.headMap(index, true).clear());
  }

  @Override
  public void deleteSnapshotChunks(long index, int count) {
    unflushed.add(() -> snapshots.remove(index));
  }

  @Override
  public void flush() {
    unflushed.forEach(Runnable::run);
    unflushed.clear();
  }
}
