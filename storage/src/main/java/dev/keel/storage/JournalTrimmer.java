package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.storage.journal.ChangeBatch;
import dev.keel.storage.journal.Journal;
import dev.keel.storage.journal.JournalEntry;
import dev.keel.storage.journal.JournalFileMap;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.journal.JournalPadding;
import dev.keel.storage.journal.JournalScrub;
import dev.keel.storage.journal.JournalUnit;
import dev.keel.storage.journal.RaftLogKey;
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
 * Makes old journal files deletable. It submits flushed segment changes to the sorter, and asks
 * Raft to rewrite the logs that begin in old files. It runs on the journal's loop.
 */
final class JournalTrimmer implements Journal.Observer {
  /** An idle journal is worth trimming once records fill this fraction of one file. */
  private static final int WORTH_TRIMMING_DIVISOR = 32;

  /** Free space is measured each time the journal has written this fraction of the headroom. */
  private static final int MEASURE_DIVISOR = 64;

  /**
   * On a nearly full disk, Raft logs are rewritten if that frees this fraction of their size, or of
   * the free space.
   */
  private static final int GARBAGE_DIVISOR = 4;

  private final Disk disk;
  private final StorageSettings settings;
  private final WriteBufferSorter sorter;
  private final Scrubber scrubber;
  private final Consumer<RaftLogKey> requestRewrite;
  private final MetadataHeadroom metadata;
  private final RaftLogIndex raftLogs = new RaftLogIndex();

  /** Each file that is still needed, and the number after that of its last unit. */
  private final Map<JournalFileStart, Long> endUnits = new LinkedHashMap<>();

  /** The write buffer addresses up to which changes are flushed, and submitted to the sorter. */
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
      Consumer<RaftLogKey> requestRewrite) {
    this.settings = settings;
    this.disk = disk;
    this.sorter = sorter;
    this.scrubber = scrubber;
    this.metadata = metadata;
    this.requestRewrite = requestRewrite;
    this.newest = keptFrom;
    this.keptFrom = keptFrom;
  }

  /** Accounts for a unit, without starting any trimming. */
  void track(JournalUnit unit) {
    newest = unit.file();
    units = unit.number() + 1;
    endUnits.put(newest, units);
    for (JournalEntry entry : unit.entries()) {
      switch (entry) {
        case RaftLogWrite write -> trackRaftLogWrite(write);
        case ChangeBatch changes -> trackChanges(changes);
        case JournalPadding padding -> trackPadding(padding);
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
    // While trimming, each file goes as soon as it can, which frees space for the next Raft logs.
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
    // A file is freed only whole, so one must not take in many large Raft logs.
    return map.isWorthKeeping() || replacedBytesInFile >= settings.journal().fileBytes();
  }

  /** Trims a damaged file before a recovery needs it. Memory still has its contents. */
  void onDamaged(long file, Journal journal) {
    if (file == map.number()) {
      map.onDamaged();
    }
    if (file >= trimBelowFile) {
      trimAll(journal);
    }
  }

  /** Sorts and trims on a timer, for a broker with too little traffic to trigger either. */
  void tick(Journal journal) {
    // One more submission lets the sorter see that it is idle, and delete the reusable files.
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
   * On a full disk, Raft can keep writing only if its old entries are trimmed, and trimming must
   * begin while there is still space to rewrite every Raft log.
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

  private void trackPadding(JournalPadding padding) {
    writtenBytesSinceTrim += padding.sizeBytes();
    unmeasuredBytes += padding.sizeBytes();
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
   * Requests one file's worth at a time, oldest first, so that a restart loses little of the work.
   * Large Raft logs raise the number of files kept, or the rewrites would trigger each other for
   * ever.
   */
  private void requestOldRaftLogRewrites() {
    int fileBytes = settings.journal().fileBytes();
    long filesKept = settings.journal().filesKept() + 2 * raftLogs.baseBytes() / fileBytes;
    long oldest = Math.max(trimBelowFile, newest.number() - filesKept + 1);
    raftLogs.nextToRewrite(oldest, fileBytes).forEach(requestRewrite);
  }

  /**
   * The sort threshold. It is raised while the current file may be retained, since only a full file
   * can be.
   */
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
