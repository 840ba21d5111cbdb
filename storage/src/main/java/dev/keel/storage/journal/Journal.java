package dev.keel.storage.journal;

import static java.util.Objects.requireNonNull;

import dev.keel.runtime.Deferred;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Whatever units arrive during one flush are written together and share the next.
 *
 * <p>A group is written only once the one before it is flushed, and each unit says how many were
 * flushed before it. That is how {@link Replay} tells damage from a torn tail. A file is written by
 * one run of the process only, so what a recovery has dropped can never be completed or come back.
 */
public final class Journal {
  /** How soon an empty unit follows the last group, to witness that it was flushed. */
  private static final Duration WITNESS_DELAY = Duration.ofSeconds(1);

  private record Submission(List<Entry> entries, LongConsumer flushed) {}

  private final Disk disk;
  private final Loop loop;
  private final JournalSettings settings;
  private final Spares spares;
  private final Consumer<Unit> onFlushed;
  private final Deferred commit;
  private final List<Submission> waiting = new ArrayList<>();
  private @Nullable JournalFile current;
  private @Nullable JournalFile spare;
  private FileStart start = FileStart.FIRST;
  private long nextFile;
  private long flushedUnits;
  private boolean spareOrdered;
  private boolean witnessDue;

  /**
   * Carries on from where a replay ended.
   *
   * @param onFlushed hears of every unit, in order, on {@code loop}, before its writer does
   */
  public Journal(
      Disk disk,
      Loop loop,
      JournalSettings settings,
      Spares spares,
      FileStart next,
      Consumer<Unit> onFlushed) {
    this.disk = disk;
    this.loop = loop;
    this.settings = settings;
    this.spares = spares;
    this.onFlushed = onFlushed;
    this.commit = new Deferred(loop, this::commit);
    this.nextFile = next.number();
    this.flushedUnits = next.unit();
  }

  /**
   * Moves on to a new and empty file, so that all the others can go. Call it on the journal's loop.
   *
   * @return the new file's number
   */
  public long startAfresh() {
    if (spare != null) {
      spare.close();
    }
    long number = nextFile++;
    String draft = FileKind.JOURNAL.draftName(number);
    moveTo(JournalFile.create(disk, draft, number, newSalt(), settings.bufferBytes()));
    enqueueEmptyUnit();
    return number;
  }

  /** Any loop may call this. {@code flushed} hears, on the journal's, how many units now are. */
  void submit(List<Entry> entries, LongConsumer flushed) {
    loop.execute(() -> enqueue(new Submission(entries, flushed)));
  }

  private void enqueue(Submission submission) {
    waiting.add(submission);
    commit.request();
  }

  private void enqueueEmptyUnit() {
    enqueue(new Submission(List.of(), units -> {}));
  }

  private void commit() {
    JournalFile file = requireNonNull(current);
    List<Unit> group = new ArrayList<>(waiting.size());
    for (Submission submission : waiting) {
      Unit unit = new Unit(start, flushedUnits + group.size(), submission.entries());
      file.write(unit, flushedUnits);
      group.add(unit);
    }
    file.flush();
    flushedUnits += group.size();
    group.forEach(onFlushed);
    waiting.forEach(submission -> submission.flushed().accept(flushedUnits));
    waiting.clear();
    arrangeWitness(group);
    rollIfFull(file);
  }

  private void arrangeWitness(List<Unit> group) {
    if (!witnessDue && group.stream().anyMatch(unit -> !unit.entries().isEmpty())) {
      witnessDue = true;
      loop.schedule(
          WITNESS_DELAY,
          () -> {
            witnessDue = false;
            enqueueEmptyUnit();
          });
    }
  }

  /** Never waits: until the spare is ready, the full file grows. */
  private void rollIfFull(JournalFile file) {
    if (spare != null && file.usedBytes() >= settings.fileBytes()) {
      moveTo(spare);
    } else if (!spareOrdered && file.usedBytes() >= settings.fileBytes() / 2) {
      spareOrdered = true;
      spares.order(nextFile++, newSalt(), ready -> loop.execute(() -> takeSpare(ready)));
    }
  }

  private void takeSpare(JournalFile ready) {
    if (ready.number() > start.number()) {
      spare = ready;
    } else {
      ready.close();
    }
  }

  private void moveTo(JournalFile next) {
    if (current != null) {
      current.close();
    }
    current = next;
    start = new FileStart(next.number(), flushedUnits);
    spare = null;
    spareOrdered = false;
  }

  private long newSalt() {
    return loop.random().nextLong();
  }
}
