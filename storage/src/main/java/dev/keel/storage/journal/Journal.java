package dev.keel.storage.journal;

import static java.util.Objects.requireNonNull;

import dev.keel.runtime.Deferred;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.space.DiskFullRetries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log, with group commit: the units that arrive during one fsync are written
 * together and share the next.
 *
 * <p>A group is written only once the one before it is flushed, and each unit records how many were
 * flushed before it. By that count and the {@link FlushWatermarkFile}, {@link JournalReplay} tells
 * damage from a torn tail. A file is written by one boot only, so a unit that a recovery has
 * dropped can never reappear.
 *
 * <p>On a full disk a group waits, and is written again at the same offset, with any units that
 * have come since. If only its watermark found no room, only that is written again.
 */
public final class Journal implements FlushProgress {

  /** Watches what is flushed, on the journal's loop. */
  public interface Observer {
    /** Called for every unit, in order, before its writer is notified. */
    void onFlushed(JournalUnit unit);

    /** Called once a group's writers have all been notified, when the journal may be rolled. */
    void afterCommit(Journal journal);

    /** Whether the current file must roll once it is full, even with no spare ready. */
    boolean mustRollWhenFull();
  }

  private record Submission(List<JournalEntry> entries, LongConsumer flushed) {}

  private final Disk disk;
  private final Loop loop;
  private final JournalSettings settings;
  private final JournalFilePreallocator preallocator;
  private final FlushWatermarkFile watermark;
  private final Observer observer;
  private final Deferred commit;
  private final ByteBuffer buffer;
  private final List<Submission> waiting = new ArrayList<>();

  /**
   * The first of the waiting units, if they are in the file and the watermark has yet to say so.
   */
  private List<JournalUnit> written = List.of();

  private @Nullable JournalFile current;
  private @Nullable JournalFile spare;
  private JournalFileStart start = JournalFileStart.FIRST;
  private long nextFile;
  private long flushedUnits;
  private boolean spareRequested;
  private boolean awaitingFreeSpace;
  private boolean stopped;
  private LongConsumer watcher = units -> {};

  /** Carries on from where a replay ended. */
  public Journal(
      Disk disk,
      Loop loop,
      JournalSettings settings,
      JournalFilePreallocator preallocator,
      JournalFileStart next,
      FlushWatermarkFile watermark,
      Observer observer) {
    this.disk = disk;
    this.loop = loop;
    this.settings = settings;
    this.preallocator = preallocator;
    this.watermark = watermark;
    this.observer = observer;
    this.commit = new Deferred(loop, this::commit);
    this.buffer = ByteBuffer.allocateDirect(settings.bufferBytes());
    this.nextFile = next.number();
    this.flushedUnits = next.unit();
  }

  /** Begins this run's first file. Call it on the journal's loop. */
  public void start() {
    enqueueEmptyUnit();
  }

  /**
   * Rolls to a new file, so that all the others can be trimmed. Call it on the journal's loop.
   *
   * @return the new file's number, unless there is no space for one
   */
  public OptionalLong rollNow() {
    // Units that are half written here must be finished here, or a recovery would find them twice.
    if (awaitingFreeSpace || stopped) {
      return OptionalLong.empty();
    }
    try {
      long number = moveToNewFile().number();
      enqueueEmptyUnit();
      return OptionalLong.of(number);
    } catch (DiskFullException e) {
      return OptionalLong.empty();
    }
  }

  @Override
  public void watch(LongConsumer flushed, Runnable begun) {
    loop.execute(
        () -> {
          watcher = flushed;
          flushed.accept(flushedUnits);
          begun.run();
        });
  }

  @Override
  public void stop(Runnable then) {
    loop.execute(
        () -> {
          stopped = true;
          then.run();
        });
  }

  /**
   * Any loop may call this. {@code flushed} gets the count of flushed units, on the journal's loop.
   */
  void submit(List<JournalEntry> entries, LongConsumer flushed) {
    loop.execute(() -> enqueue(new Submission(entries, flushed)));
  }

  private void enqueue(Submission submission) {
    waiting.add(submission);
    if (!awaitingFreeSpace) {
      commit.request();
    }
  }

  private void enqueueEmptyUnit() {
    enqueue(new Submission(List.of(), units -> {}));
  }

  private void commit() {
    if (stopped) {
      return;
    }
    try {
      if (written.isEmpty()) {
        written = write(current != null ? current : moveToNewFile());
      }
      watermark.advanceTo(flushedUnits + written.size());
    } catch (DiskFullException e) {
      awaitFreeSpace();
      return;
    }
    awaitingFreeSpace = false;
    flushedUnits += written.size();
    watcher.accept(flushedUnits);
    written.forEach(observer::onFlushed);
    List<Submission> flushed = waiting.subList(0, written.size());
    written = List.of();
    flushed.forEach(submission -> submission.flushed().accept(flushedUnits));
    flushed.clear();
    if (!waiting.isEmpty()) {
      commit.request();
    }
    observer.afterCommit(this);
    rollIfFull(requireNonNull(current));
  }

  private List<JournalUnit> write(JournalFile file) {
    List<JournalUnit> group = new ArrayList<>(waiting.size());

    for (Submission submission : waiting) {
      group.add(new JournalUnit(start, flushedUnits + group.size(), submission.entries()));
    }
    JournalPadding.after(group, file.usedBytes(), settings.pageBytes())
        .ifPresent(padding -> group.add(group.removeLast().with(padding)));
    file.write(group, buffer);
    return group;
  }

  private void awaitFreeSpace() {
    awaitingFreeSpace = true;
    loop.schedule(DiskFullRetries.WRITE, this::commit);
  }

  /** Until the spare is ready, the full file grows, unless the observer requires a roll. */
  private void rollIfFull(JournalFile file) {
    boolean full = file.usedBytes() >= settings.fileBytes();
    if (full && spare != null) {
      moveTo(spare);
    } else if (full && observer.mustRollWhenFull()) {
      var unused = rollNow();
    } else if (!spareRequested && file.usedBytes() >= settings.fileBytes() / 2) {
      spareRequested = true;
      preallocator.requestSpare(
          nextFile++, newSalt(), ready -> loop.execute(() -> takeSpare(ready)));
    }
  }

  private void takeSpare(JournalFile ready) {
    if (ready.number() > start.number()) {
      spare = ready;
    } else {
      ready.close();
    }
  }

  private JournalFile moveToNewFile() {
    String temporary = FileKind.JOURNAL.temporaryName(nextFile);
    JournalFile file = JournalFile.create(disk, temporary, nextFile, newSalt());
    nextFile++;
    if (spare != null) {
      spare.close();
    }
    moveTo(file);
    return file;
  }

  private void moveTo(JournalFile next) {
    if (current != null) {
      current.close();
    }
    current = next;
    start = new JournalFileStart(next.number(), flushedUnits);
    spare = null;
    spareRequested = false;
  }

  private long newSalt() {
    return loop.random().nextLong();
  }
}
