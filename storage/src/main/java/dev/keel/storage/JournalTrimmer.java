package dev.keel.storage;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Disk;
import dev.keel.storage.journal.ChangeBatch;
import dev.keel.storage.journal.Journal;
import dev.keel.storage.journal.JournalEntry;
import dev.keel.storage.journal.JournalFileMap;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.journal.JournalScrub;
import dev.keel.storage.journal.JournalUnit;
import dev.keel.storage.journal.RaftLogWrite;
import dev.keel.storage.space.MetadataHeadroom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Knows why the journal's files are still needed, and sets about removing each reason: it hands
 * flushed changes to the sorter, and asks owners to replace old ledgers. It is on the journal's
 * loop.
 */
final class JournalTrimmer implements Journal.Observer {
  /** The part of one file that must hold records before an idle journal is worth emptying. */
  private static final int WORTH_EMPTYING_DIVISOR = 32;

  /** The disk is measured each time that the journal has taken this part of its headroom. */
  private static final int MEASURE_DIVISOR = 64;

  /** Short of room, the ledgers are rewritten to free this part of their size, or of that room. */
  private static final int GARBAGE_DIVISOR = 4;

  private final Disk disk;
  private final StorageSettings settings;
  private final WriteBufferSorter sorter;
  private final Scrubber scrubber;
  private final Consumer<VnodeId> askToReplace;
  private final MetadataHeadroom metadata;
  private final RaftLogIndex ledgers = new RaftLogIndex();

  /** Each file that is still needed, and the number after that of its last unit. */
  private final Map<JournalFileStart, Long> endUnits = new LinkedHashMap<>();

  /** The addresses on the tape up to which changes are flushed, and are with the sorter. */
  private long flushedEnd;

  private long handedEnd;
  private long unmeasuredBytes;
  private long replacedBytesInFile;
  private long units;
  private JournalFileMap map = new JournalFileMap(-1);
  private JournalFileStart newest;
  private JournalFileStart keptFrom;

  private long emptiedBelow;
  private long appendedBytesSinceEmptied;
  private boolean deletedSinceEmptied;
  private long writtenBytesSinceEmptied;
  private boolean appendedSinceTick;
  private boolean wasBusy;
  private boolean checkpointOwed;

  JournalTrimmer(
      Disk disk,
      StorageSettings settings,
      JournalFileStart keptFrom,
      WriteBufferSorter sorter,
      Scrubber scrubber,
      MetadataHeadroom metadata,
      Consumer<VnodeId> askToReplace) {
    this.settings = settings;
    this.disk = disk;
    this.sorter = sorter;
    this.scrubber = scrubber;
    this.metadata = metadata;
    this.askToReplace = askToReplace;
    this.newest = keptFrom;
    this.keptFrom = keptFrom;
  }

  /** Takes note of a unit, and does nothing about it yet. */
  void note(JournalUnit unit) {
    newest = unit.file();
    units = unit.number() + 1;
    endUnits.put(newest, units);
    for (JournalEntry entry : unit.entries()) {
      switch (entry) {
        case RaftLogWrite write -> noteLedger(write);
        case ChangeBatch changes -> noteChanges(changes);
      }
    }
  }

  @Override
  public void onFlushed(JournalUnit unit) {
    if (unit.file().number() != map.number()) {
      if (map.isWorthKeeping()) {
        handOver(true, Optional.of(map));
      }
      map = new JournalFileMap(unit.file().number());
      replacedBytesInFile = 0;
    }
    map.add(unit);
    note(unit);
    if (unit.number() == unit.file().unit()
        || unit.entries().stream().anyMatch(e -> e instanceof RaftLogWrite w && w.replaces())) {
      askForOldLedgers();
    }
    // While emptying, each file goes as soon as it can, and so makes room for the next ledgers.
    boolean fileEmptied = keptFrom.number() < Math.min(emptiedBelow, keepFrom().number());
    if (fileEmptied || flushedEnd - handedEnd >= sortBytes()) {
      handOver(!fileEmptied, Optional.empty());
    }
  }

  @Override
  public void afterCommit(Journal journal) {
    if (unmeasuredBytes >= settings.headroomBytes() / MEASURE_DIVISOR) {
      unmeasuredBytes = 0;
      sorter.measureSoon();
      if (needsRoom()) {
        empty(journal);
      }
    }
  }

  @Override
  public boolean awaitsFile() {
    // A file is freed only whole, so one must not take in many large ledgers.
    return map.isWorthKeeping() || replacedBytesInFile >= settings.journal().fileBytes();
  }

  /** Memory has all that the file held, so it is made needless before a recovery can meet it. */
  void onDamaged(long file, Journal journal) {
    if (file == map.number()) {
      map.onDamaged();
    }
    if (file >= emptiedBelow) {
      empty(journal);
    }
  }

  /** Does for a quiet broker what traffic does for a busy one. */
  void tick(Journal journal) {
    // One more after the last records lets the sorter see that it is idle, and free its spares.
    boolean justIdle = wasBusy && !appendedSinceTick;
    if (justIdle || checkpointOwed || flushedEnd > handedEnd || !keepFrom().equals(keptFrom)) {
      handOver(false, Optional.empty());
    }
    if (isWorthEmptying()) {
      empty(journal);
    } else {
      askForOldLedgers();
    }
    appendedSinceTick = false;
    List<JournalScrub.Filled> filled = new ArrayList<>();
    endUnits.forEach((file, endUnit) -> filled.add(new JournalScrub.Filled(file, endUnit)));
    scrubber.expectInJournal(filled);
  }

  private boolean isWorthEmptying() {
    long worthBytes = settings.journal().fileBytes() / WORTH_EMPTYING_DIVISOR;
    return (!appendedSinceTick && deletedSinceEmptied && appendedBytesSinceEmptied >= worthBytes)
        || needsRoom();
  }

  /**
   * On a full disk, Raft can go on for ever only if its old entries give way to its new ones, and
   * that must begin while there is still room to write every ledger again.
   */
  private boolean needsRoom() {
    long freeBytes = disk.freeBytes();
    long garbageBytes = writtenBytesSinceEmptied - ledgers.baseBytes();
    return freeBytes < settings.headroomBytes() + ledgers.bytes()
        && garbageBytes > Math.min(freeBytes, ledgers.baseBytes()) / GARBAGE_DIVISOR;
  }

  private void empty(Journal journal) {
    OptionalLong fresh = journal.startAfresh();
    if (fresh.isPresent()) {
      emptiedBelow = fresh.getAsLong();
      appendedBytesSinceEmptied = 0;
      deletedSinceEmptied = false;
      writtenBytesSinceEmptied = 0;
    }
  }

  private void noteLedger(RaftLogWrite write) {
    ledgers.note(write, newest);
    replacedBytesInFile += write.replaces() ? write.sizeBytes() : 0;
    metadata.setLedgerBytes(ledgers.bytes(), ledgers.largestBytes());
    writtenBytesSinceEmptied += write.sizeBytes();
    unmeasuredBytes += write.sizeBytes();
  }

  private void noteChanges(ChangeBatch changes) {
    writtenBytesSinceEmptied += Math.max(changes.sizeBytes(), changes.appendedBytes());
    appendedBytesSinceEmptied += changes.appendedBytes();
    appendedSinceTick |= changes.appendedBytes() > 0;
    deletedSinceEmptied |= changes.deletes();
    unmeasuredBytes += changes.sizeBytes();
    flushedEnd = changes.to();
  }

  /**
   * Asks for a file's worth at a time, oldest first, so that a restart loses little of the work.
   * Large ledgers lengthen the journal, or their own copies would make them old again at once.
   */
  private void askForOldLedgers() {
    int fileBytes = settings.journal().fileBytes();
    long filesKept = settings.journal().filesKept() + 2 * ledgers.baseBytes() / fileBytes;
    long oldest = Math.max(emptiedBelow, newest.number() - filesKept + 1);
    ledgers.nextToReplace(oldest, fileBytes).forEach(askToReplace);
  }

  /** A file can be kept only when it is finished, which is worth waiting for. */
  private long sortBytes() {
    return map.isWorthKeeping()
        ? Math.min(2 * settings.sortBytes(), settings.overloadBytes())
        : settings.sortBytes();
  }

  private void handOver(boolean checkpointMayWait, Optional<JournalFileMap> finished) {
    keptFrom = keepFrom();
    endUnits.keySet().removeIf(file -> file.number() < keptFrom.number());
    wasBusy = flushedEnd > handedEnd;
    checkpointOwed = checkpointMayWait;
    handedEnd = flushedEnd;
    sorter.submit(handedEnd, units, keptFrom, checkpointMayWait, finished);
  }

  private JournalFileStart keepFrom() {
    return ledgers.oldestStart().orElse(newest);
  }
}
