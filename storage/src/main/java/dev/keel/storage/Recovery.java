package dev.keel.storage;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.Entry;
import dev.keel.storage.journal.LedgerWrite;
import dev.keel.storage.journal.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Rebuilds what was in memory from the journal's units, copying all that it keeps. */
final class Recovery {
  private final long sortedUnits;
  private final Holdings holdings;
  private final Backlog backlog;
  private final Map<VnodeId, List<Bytes>> ledgers =
      new TreeMap<>(Comparator.comparingInt(VnodeId::value));

  Recovery(long sortedUnits, Holdings holdings, Backlog backlog) {
    this.sortedUnits = sortedUnits;
    this.holdings = holdings;
    this.backlog = backlog;
  }

  Map<VnodeId, List<Bytes>> ledgers() {
    return ledgers;
  }

  void replay(Unit unit) {
    boolean isSorted = unit.number() < sortedUnits;
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : unit.entries()) {
      entries.add(
          switch (entry) {
            case LedgerWrite write -> replay(write);
            case Change change -> isSorted ? change : replay(change);
          });
    }
    backlog.note(new Unit(unit.file(), unit.number(), entries), isSorted);
  }

  private Entry replay(LedgerWrite write) {
    if (write.replaces()) {
      ledgers.remove(write.ledger());
    }
    for (Bytes record : write.records()) {
      ledgers
          .computeIfAbsent(write.ledger(), absent -> new ArrayList<>())
          .add(Bytes.wrap(record.toArray()));
    }
    return write;
  }

  private Entry replay(Change change) {
    Change kept = change instanceof Change.Append append ? append.detached() : change;
    check(holdings.apply(kept), "the journal holds only changes that made a difference");
    return kept;
  }
}
