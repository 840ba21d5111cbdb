package dev.keel.storage;

import dev.keel.protocol.record.Zstandard;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.WriteBuffer;
import dev.keel.storage.journal.ChangeEncoder;
import dev.keel.storage.journal.FlushProgress;
import dev.keel.storage.journal.FlushWatermarkFile;
import dev.keel.storage.journal.Journal;
import dev.keel.storage.journal.JournalAppender;
import dev.keel.storage.journal.JournalFilePreallocator;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.journal.JournalReplay;
import dev.keel.storage.space.MetadataHeadroom;
import dev.keel.storage.space.SortingReserve;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Opens a broker's storage engine, and holds its Raft log store and its segment store. It runs for
 * as long as its host does.
 */
public record Storage(
    RaftLogStore raftLogs,
    SegmentStore segments,
    MetadataHeadroom metadataHeadroom,
    SortingReserve sortingReserve,
    FlushProgress journal) {
  /** Whether a disk has the flush watermark that its first {@link #open} made durable. */
  public static boolean hasWatermark(Disk disk) {
    return FlushWatermarkFile.read(disk) >= 0;
  }

  /**
   * Replays the journal on the calling thread, and starts the I/O threads. All that it recovers is
   * durable.
   *
   * @param recovered is given the number of units in the journal, before any is added or any file
   *     deleted
   * @throws java.io.UncheckedIOException with a plain sentence, if the journal or the checkpoint is
   *     damaged
   */
  public static Storage open(
      Host host,
      Disk disk,
      Loop control,
      Loop data,
      StorageSettings settings,
      LongConsumer recovered) {
    // If the native library is missing, fail now and not in the middle of a sort.
    Zstandard.load();
    // After a kill, the directory entries that recovery relies on may not be durable yet.
    disk.flushDirectory();
    MetadataHeadroom metadata = new MetadataHeadroom();
    SortingReserve sortingReserve = new SortingReserve();
    Supplier<Checkpoint> checkpoints =
        Checkpoint.read(disk, settings.sorted(), metadata::setCheckpointBytes);
    Checkpoint checkpoint = checkpoints.get();
    JournalFileStart keepFrom = checkpoint.keepFrom();

    Loop journalLoop = host.newLoop("journal");
    Loop sorterLoop = host.newLoop("compaction");
    DamageNotifier damageNotifier = new DamageNotifier();
    ReadThreadPool readThreadPool = new ReadThreadPool(host, disk, data, settings, damageNotifier);
    WriteBuffer writeBuffer = settings.newWriteBuffer();
    ChangeEncoder encoder = new ChangeEncoder(writeBuffer);
    LocalSegments localSegments =
        new LocalSegments(
            data, settings, checkpoint, writeBuffer, encoder, readThreadPool, sortingReserve);
    JournalFilePreallocator preallocator =
        new JournalFilePreallocator(disk, sorterLoop, settings.journal(), keepFrom.number());
    WriteBufferSorter sorter =
        new WriteBufferSorter(
            disk,
            sorterLoop,
            settings,
            checkpoints.get(),
            writeBuffer,
            preallocator,
            localSegments,
            metadata,
            sortingReserve,
            damageNotifier);
    RaftLogRewriteRequests requests = new RaftLogRewriteRequests(control);
    Scrubber scrubber = new Scrubber(disk, sorterLoop, sorter, preallocator, damageNotifier);
    JournalTrimmer trimmer =
        new JournalTrimmer(disk, settings, keepFrom, sorter, scrubber, metadata, requests::request);

    JournalRecovery recovery =
        new JournalRecovery(checkpoint.sortedUnits(), localSegments, encoder, trimmer);
    long flushedUnits = Math.max(checkpoint.sortedUnits(), FlushWatermarkFile.read(disk));
    JournalFileStart next = JournalReplay.run(disk, keepFrom, flushedUnits, recovery::replay);
    FlushWatermarkFile watermark = FlushWatermarkFile.open(disk, next.unit());
    recovered.accept(next.unit());
    checkpoint.deleteUnreferencedFiles(disk);

    Journal journal =
        new Journal(disk, journalLoop, settings.journal(), preallocator, next, watermark, trimmer);
    JournalledSegmentStore segments =
        new JournalledSegmentStore(
            localSegments, new JournalAppender(data, journal, next.unit(), encoder::takeEntries));
    damageNotifier.onSortedFile(data, segments::markDamaged);
    damageNotifier.onJournalFile(journalLoop, file -> trimmer.onDamaged(file, journal));
    journalLoop.execute(
        () -> {
          journal.start();
          journalLoop.every(settings.sortPeriod(), () -> trimmer.tick(journal));
        });
    localSegments.start();
    sorter.start();
    scrubber.start(settings);
    return new Storage(
        new JournalledRaftLogStore(control, journal, next.unit(), requests, recovery.raftLogs()),
        segments,
        metadata,
        sortingReserve,
        journal);
  }
}
