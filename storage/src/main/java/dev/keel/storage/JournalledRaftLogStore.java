package dev.keel.storage;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import dev.keel.storage.journal.Journal;
import dev.keel.storage.journal.JournalAppender;
import dev.keel.storage.journal.JournalEntry;
import dev.keel.storage.journal.RaftLogKey;
import dev.keel.storage.journal.RaftLogWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Stores Raft logs in the journal alone. Only a recovery reads them back. */
final class JournalledRaftLogStore implements RaftLogStore {
  private final JournalAppender appender;
  private final RaftLogRewriteRequests requests;
  private final List<JournalEntry> written = new ArrayList<>();
  private final Map<VnodeId, Map<Long, Bytes>> chunks = new HashMap<>();
  private Map<VnodeId, List<Bytes>> recovered =
      new TreeMap<>(Comparator.comparingInt(VnodeId::value));
  private Consumer<VnodeId> owner = group -> {};

  JournalledRaftLogStore(
      Loop control,
      Journal journal,
      long recoveredUnits,
      RaftLogRewriteRequests requests,
      Map<RaftLogKey, List<Bytes>> replayed) {
    this.appender = new JournalAppender(control, journal, recoveredUnits, this::takeEntries);
    this.requests = requests;
    replayed.forEach(
        (key, records) -> {
          if (key.isChunk()) {
            chunksToEdit(key.group()).put(key.chunk(), records.getFirst());
          } else {
            recovered.put(key.group(), records);
          }
        });
    requests.setOwner(this::rewrite);
  }

  @Override
  public Map<VnodeId, List<Bytes>> takeRecovered() {
    Map<VnodeId, List<Bytes>> taken = recovered;
    recovered = new LinkedHashMap<>();
    return taken;
  }

  @Override
  public void append(VnodeId group, Bytes record) {
    write(new RaftLogWrite(RaftLogKey.logOf(group), false, List.of(record)));
  }

  @Override
  public void replace(VnodeId group, List<Bytes> records) {
    replace(RaftLogKey.logOf(group), List.copyOf(records));
    if (records.isEmpty()) {
      chunksOf(group).keySet().forEach(number -> deleteChunk(group, number));
    }
  }

  @Override
  public Map<Long, Bytes> chunksOf(VnodeId group) {
    return new TreeMap<>(chunks.getOrDefault(group, Map.of()));
  }

  @Override
  public void putChunk(VnodeId group, long number, Bytes chunk) {
    check(number > 0, "chunks are numbered from 1");
    chunksToEdit(group).put(number, chunk);
    replace(new RaftLogKey(group, number), List.of(chunk));
  }

  @Override
  public void deleteChunk(VnodeId group, long number) {
    if (chunksToEdit(group).remove(number) != null) {
      replace(new RaftLogKey(group, number), List.of());
    }
  }

  @Override
  public void afterFlush(Runnable task) {
    appender.afterFlush(task);
  }

  @Override
  public long journalUnits() {
    return appender.journalUnits();
  }

  @Override
  public void onRewriteRequested(Consumer<VnodeId> newOwner) {
    owner = newOwner;
  }

  private void rewrite(RaftLogKey key) {
    Bytes chunk = chunksToEdit(key.group()).get(key.chunk());
    if (chunk != null) {
      replace(key, List.of(chunk));
    } else if (!key.isChunk()) {
      owner.accept(key.group());
    }
  }

  private void replace(RaftLogKey key, List<Bytes> records) {
    write(new RaftLogWrite(key, true, records));
    requests.onReplacing(key);
    appender.afterFlush(() -> requests.onReplaced(key));
  }

  private Map<Long, Bytes> chunksToEdit(VnodeId group) {
    return chunks.computeIfAbsent(group, absent -> new HashMap<>());
  }

  private void write(RaftLogWrite write) {
    written.add(write);
    appender.onWrite();
  }

  private List<JournalEntry> takeEntries() {
    List<JournalEntry> entries = List.copyOf(written);
    written.clear();
    return entries;
  }
}
