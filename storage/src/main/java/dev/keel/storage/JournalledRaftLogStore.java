package dev.keel.storage;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import dev.keel.storage.journal.Journal;
import dev.keel.storage.journal.JournalAppender;
import dev.keel.storage.journal.JournalEntry;
import dev.keel.storage.journal.RaftLogWrite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Stores Raft logs in the journal alone. Only a recovery reads them back. */
final class JournalledRaftLogStore implements RaftLogStore {
  private final JournalAppender appender;
  private final RaftLogRewriteRequests requests;
  private final List<JournalEntry> written = new ArrayList<>();
  private Map<VnodeId, List<Bytes>> recovered;

  JournalledRaftLogStore(
      Loop control,
      Journal journal,
      long recoveredUnits,
      RaftLogRewriteRequests requests,
      Map<VnodeId, List<Bytes>> recovered) {
    this.appender = new JournalAppender(control, journal, recoveredUnits, this::takeEntries);
    this.requests = requests;
    this.recovered = recovered;
  }

  @Override
  public Map<VnodeId, List<Bytes>> takeRecovered() {
    Map<VnodeId, List<Bytes>> taken = recovered;
    recovered = new LinkedHashMap<>();
    return taken;
  }

  @Override
  public void append(VnodeId group, Bytes record) {
    write(new RaftLogWrite(group, false, List.of(record)));
  }

  @Override
  public void replace(VnodeId group, List<Bytes> records) {
    write(new RaftLogWrite(group, true, List.copyOf(records)));
    requests.onReplacing(group);
    appender.afterFlush(() -> requests.onReplaced(group));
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
  public void onRewriteRequested(Consumer<VnodeId> owner) {
    requests.setOwner(owner);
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
