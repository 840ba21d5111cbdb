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
  private static final int WORTH_TRIMMING_DIVISOR = 32;

  /** The disk is measured each time that the journal has taken this part of its headroom. */
  private static final int MEASURE_DIVISOR = 64;

  /** Short of room, the ledgers are rewritten to free this part of their size, or of that room. */
  private static final int GARBAGE_DIVISOR = 4;

  private final Disk disk;
  private final StorageSettings settings;
  private final WriteBufferSorter sorter;
  private final Scrubber scrubber;
  private final Consumer<VnodeId> requestRewrite;
  private final MetadataHeadroom metadata;
  private final RaftLogIndex raftLogs = new RaftLogIndex();

  /** Each file that is still needed, and the number after that of its last unit. */
  private final Map<JournalFileStart, Long> endUnits = new LinkedHashMap<>();

  /** The addresses on the tape up to which changes are flushed, and are with the sorter. */
  private long flushedEnd;

  private long submittedEnd;
  private long unmeasuredBytes;
  private long replacedBytesInFile;
  private long units;
  private JournalFileMap map = new JournalFileMap(-1);
  private JournalFileStart newest;
  private JournalFileStart keptFrom;

  private long trimBelowFile;
  private long appendedBytesSinceTrim;
  private boolean deletedSinceTrim;
  private long writtenBytesSinceTrim;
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
      Consumer<VnodeId> requestRewrite) {
    this.settings = settings;
    this.disk = disk;
    this.sorter = sorter;
    this.scrubber = scrubber;
    this.metadata = metadata;
    this.requestRewrite = requestRewrite;
    this.newest = keptFrom;
    this.keptFrom = keptFrom;
  }

  /** Takes note of a unit, and does nothing about it yet. */
  void track(JournalUnit unit) {
    newest = unit.file();
    units = unit.number() + 1;
    endUnits.put(newest, units);
    for (JournalEntry entry : unit.entries()) {
      switch (entry) {
        case RaftLogWrite write -> trackRaftLogWrite(write);
        case ChangeBatch changes -> trackChanges(changes);
      }
    }
  }

  @Override
  public void onFlushed(JournalUnit unit) {
    if (unit.file().number() != map.number()) {
      if (map.isWorthKeeping()) {
        submitToSorter(true, Optional.of(map));
      }
      map = new JournalFileMap(unit.file().number());
      replacedBytesInFile = 0;
    }
    map.add(unit);
    track(unit);
    if (unit.number() == unit.file().unit()
        || unit.entries().stream().anyMatch(e -> e instanceof RaftLogWrite w && w.replaces())) {
      requestOldRaftLogRewrites();
    }
    // While emptying, each file goes as soon as it can, and so makes room for the next ledgers.
    boolean fileTrimmable = keptFrom.number() < Math.min(trimBelowFile, keepFrom().number());
    if (fileTrimmable || flushedEnd - submittedEnd >= sortBytes()) {
      submitToSorter(!fileTrimmable, Optional.empty());
    }
  }

  @Override
  public void afterCommit(Journal journal) {
    if (unmeasuredBytes >= settings.headroomBytes() / MEASURE_DIVISOR) {
      unmeasuredBytes = 0;
      sorter.measureSoon();
      if (needsFreeSpace()) {
        trimAll(journal);
      }
    }
  }

  @Override
  public boolean mustRollWhenFull() {
    // A file is freed only whole, so one must not take in many large ledgers.
    return map.isWorthKeeping() || replacedBytesInFile >= settings.journal().fileBytes();
  }

  /** Memory has all that the file held, so it is made needless before a recovery can meet it. */
  void onDamaged(long file, Journal journal) {
    if (file == map.number()) {
      map.onDamaged();
    }
    if (file >= trimBelowFile) {
      trimAll(journal);
    }
  }

  /** Does for a quiet broker what traffic does for a busy one. */
  void tick(Journal journal) {
    // One more after the last records lets the sorter see that it is idle, and free its spares.
    boolean justIdle = wasBusy && !appendedSinceTick;
    if (justIdle || checkpointOwed || flushedEnd > submittedEnd || !keepFrom().equals(keptFrom)) {
      submitToSorter(false, Optional.empty());
    }
    if (isWorthTrimming()) {
      trimAll(journal);
    } else {
      requestOldRaftLogRewrites();
    }
    appendedSinceTick = false;
    List<JournalScrub.FlushedFile> filled = new ArrayList<>();
    endUnits.forEach((file, endUnit) -> filled.add(new JournalScrub.FlushedFile(file, endUnit)));
    scrubber.expectInJournal(filled);
  }

  private boolean isWorthTrimming() {
    long worthBytes = settings.journal().fileBytes() / WORTH_TRIMMING_DIVISOR;
    return (!appendedSinceTick && deletedSinceTrim && appendedBytesSinceTrim >= worthBytes)
        || needsFreeSpace();
  }

  /**
   * On a full disk, Raft can go on for ever only if its old entries give way to its new ones, and
   * that must begin while there is still room to write every ledger again.
   */
  private boolean needsFreeSpace() {
    long freeBytes = disk.freeBytes();
    long garbageBytes = writtenBytesSinceTrim - raftLogs.baseBytes();
    return freeBytes < settings.headroomBytes() + raftLogs.bytes()
        && garbageBytes > Math.min(freeBytes, raftLogs.baseBytes()) / GARBAGE_DIVISOR;
  }

  private void trimAll(Journal journal) {
    OptionalLong fresh = journal.rollNow();
    if (fresh.isPresent()) {
      trimBelowFile = fresh.getAsLong();
      appendedBytesSinceTrim = 0;
      deletedSinceTrim = false;
      writtenBytesSinceTrim = 0;
    }
  }

  private void trackRaftLogWrite(RaftLogWrite write) {
    raftLogs.track(write, newest);
    replacedBytesInFile += write.replaces() ? write.sizeBytes() : 0;
    metadata.setRaftLogBytes(raftLogs.bytes(), raftLogs.largestBytes());
    writtenBytesSinceTrim += write.sizeBytes();
    unmeasuredBytes += write.sizeBytes();
  }

  private void trackChanges(ChangeBatch changes) {
    writtenBytesSinceTrim += Math.max(changes.sizeBytes(), changes.appendedBytes());
    appendedBytesSinceTrim += changes.appendedBytes();
    appendedSinceTick |= changes.appendedBytes() > 0;
    deletedSinceTrim |= changes.deletes();
    unmeasuredBytes += changes.sizeBytes();
    flushedEnd = changes.to();
  }

  /**
   * Asks for a file's worth at a time, oldest first, so that a restart loses little of the work.
   * Large ledgers lengthen the journal, or their own copies would make them old again at once.
   */
  private void requestOldRaftLogRewrites() {
    int fileBytes = settings.journal().fileBytes();
    long filesKept = settings.journal().filesKept() + 2 * raftLogs.baseBytes() / fileBytes;
    long oldest = Math.max(trimBelowFile, newest.number() - filesKept + 1);
    raftLogs.nextToRewrite(oldest, fileBytes).forEach(requestRewrite);
  }

  /** A file can be kept only when it is finished, which is worth waiting for. */
  private long sortBytes() {
    return map.isWorthKeeping()
        ? Math.min(2 * settings.sortBytes(), settings.overloadBytes())
        : settings.sortBytes();
  }

  private void submitToSorter(boolean checkpointMayWait, Optional<JournalFileMap> finished) {
    keptFrom = keepFrom();
    endUnits.keySet().removeIf(file -> file.number() < keptFrom.number());
    wasBusy = flushedEnd > submittedEnd;
    checkpointOwed = checkpointMayWait;
    submittedEnd = flushedEnd;
    sorter.submit(submittedEnd, units, keptFrom, checkpointMayWait, finished);
  }

  private JournalFileStart keepFrom() {
    return raftLogs.oldestStart().orElse(newest);
  }
}
