package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.Tape;
import dev.keel.storage.journal.FileStart;
import dev.keel.storage.journal.FlushWatermark;
import dev.keel.storage.journal.Journal;
import dev.keel.storage.journal.Recorder;
import dev.keel.storage.journal.Replay;
import dev.keel.storage.journal.Spares;
import dev.keel.storage.journal.Turns;
import dev.keel.storage.space.MetadataRoom;
import java.util.function.LongConsumer;

/** A broker's disk, recovered and running. It runs for as long as its host does. */
public record Storage(Ledgers ledgers, SegmentStore segments, MetadataRoom metadataRoom) {
  /**
   * Recovers, on the calling thread, and starts the loops that do the blocking work. All that the
   * result shows is durable.
   *
   * @param recovered hears how many units the journal holds, before any is added or any file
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
    // After a kill, the names that are about to be trusted may not be durable yet.
    disk.flushDirectory();
    MetadataRoom metadata = new MetadataRoom();
    Checkpoint checkpoint = Checkpoint.read(disk, metadata::setCheckpointBytes);
    FileStart keepFrom = checkpoint.keepFrom();

    Loop journalLoop = host.newLoop("journal");
    Loop sorterLoop = host.newLoop("sorter");
    Alarms alarms = new Alarms();
    Readers readers = new Readers(host, disk, data, settings, alarms);
    Tape tape = settings.newTape();
    Recorder recorder = new Recorder(tape);
    Holdings holdings = new Holdings(data, settings, checkpoint, tape, recorder, readers);
    Spares spares = new Spares(disk, sorterLoop, settings.journal(), keepFrom.number());
    // A second reading gives the sorter a catalog of its own.
    Sorter sorter =
        new Sorter(
            disk,
            sorterLoop,
            settings,
            Checkpoint.read(disk, bytes -> {}),
            tape,
            spares,
            holdings,
            metadata,
            alarms);
    ReplaceRequests requests = new ReplaceRequests(control);
    Scrubber scrubber = new Scrubber(disk, sorterLoop, sorter, spares, alarms);
    Backlog backlog =
        new Backlog(disk, settings, keepFrom, sorter, scrubber, metadata, requests::ask);

    Recovery recovery = new Recovery(checkpoint.sortedUnits(), holdings, recorder, backlog);
    long flushedUnits = Math.max(checkpoint.sortedUnits(), FlushWatermark.read(disk));
    FileStart next = Replay.run(disk, keepFrom, flushedUnits, recovery::replay);
    recovered.accept(next.unit());
    checkpoint.deleteStrays(disk);

    var watermark = new FlushWatermark(disk, journalLoop, host.newLoop("watermark"), next.unit());
    Journal journal =
        new Journal(disk, journalLoop, settings.journal(), spares, next, watermark, backlog);
    JournalledSegments segments =
        new JournalledSegments(holdings, new Turns(data, journal, next.unit(), recorder::cut));
    alarms.onSortedFile(data, segments::setAside);
    alarms.onJournalFile(journalLoop, file -> backlog.onDamaged(file, journal));
    journalLoop.execute(
        () -> {
          journal.start();
          journalLoop.every(settings.sortPeriod(), () -> backlog.tick(journal));
        });
    holdings.start();
    sorter.start();
    scrubber.start(settings);
    return new Storage(
        new JournalledLedgers(control, journal, next.unit(), requests, recovery.ledgers()),
        segments,
        metadata);
  }
}
