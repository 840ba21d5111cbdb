package dev.keel.storage;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import dev.keel.storage.journal.Entry;
import dev.keel.storage.journal.Journal;
import dev.keel.storage.journal.LedgerWrite;
import dev.keel.storage.journal.Turns;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Ledgers live in the journal alone: nothing reads them but a recovery. */
final class JournalledLedgers implements Ledgers {
  private final Turns turns;
  private final ReplaceRequests requests;
  private final List<Entry> written = new ArrayList<>();
  private Map<VnodeId, List<Bytes>> recovered;

  JournalledLedgers(
      Loop control,
      Journal journal,
      long recoveredUnits,
      ReplaceRequests requests,
      Map<VnodeId, List<Bytes>> recovered) {
    this.turns = new Turns(control, journal, recoveredUnits, this::cut);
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
  public void append(VnodeId ledger, Bytes record) {
    write(new LedgerWrite(ledger, false, List.of(record)));
  }

  @Override
  public void replace(VnodeId ledger, List<Bytes> records) {
    write(new LedgerWrite(ledger, true, List.copyOf(records)));
    requests.onReplacing(ledger);
    turns.afterFlush(() -> requests.onReplaced(ledger));
  }

  @Override
  public void afterFlush(Runnable task) {
    turns.afterFlush(task);
  }

  @Override
  public long journalUnits() {
    return turns.journalUnits();
  }

  @Override
  public void onReplaceWanted(Consumer<VnodeId> owner) {
    requests.sendTo(owner);
  }

  private void write(LedgerWrite write) {
    written.add(write);
    turns.onWrite();
  }

  private List<Entry> cut() {
    List<Entry> entries = List.copyOf(written);
    written.clear();
    return entries;
  }
}
