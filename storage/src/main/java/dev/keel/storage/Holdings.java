package dev.keel.storage;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Loop;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.catalog.Copy;
import dev.keel.storage.catalog.Edition;
import dev.keel.storage.catalog.Hole;
import dev.keel.storage.format.EditionId;
import dev.keel.storage.format.Tape;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.Recorder;
import dev.keel.storage.sorted.Reading;
import dev.keel.storage.sorted.Shelf;
import dev.keel.storage.sorted.SortedFile;
import dev.keel.storage.sorted.SortedSettings;
import dev.keel.storage.space.Room;
import dev.keel.storage.space.Space;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What the data loop knows of the copies on this broker, and where to find their records. */
final class Holdings {
  /** Long enough that a load which comes and goes does not keep making new pages. */
  private static final Duration PAGES_IDLE_FOR = Duration.ofMinutes(1);

  private final Loop data;
  private final Readers readers;
  private final Catalog catalog;
  private final Recorder recorder;
  private final Tails tails;
  private final long overloadBytes;
  private final SortedSettings sorted;
  private final Room room = new Room();
  private Shelf shelf;

  Holdings(
      Loop data,
      StorageSettings settings,
      Checkpoint from,
      Tape tape,
      Recorder recorder,
      Readers readers) {
    this.recorder = recorder;
    this.data = data;
    this.readers = readers;
    this.catalog = from.catalog();
    this.tails = new Tails(tape, settings, catalog.appends());
    this.overloadBytes = settings.overloadBytes();

    this.sorted = settings.sorted();
    this.shelf = from.shelf();
  }

  /** Any thread may call this, once the recovery is over. */
  void start() {
    data.execute(() -> data.every(PAGES_IDLE_FOR, tails::dropIdlePages));
  }

  Copy copy(SegmentId segment) {
    return catalog.copy(segment);
  }

  List<SegmentId> damaged() {
    return catalog.damaged();
  }

  /** The segments whose current editions may have records in a hole. */
  List<SegmentId> spoiledBy(Hole hole) {
    return catalog.editionsTouchedBy(hole).stream()
        .filter(this::isCurrent)
        .map(EditionId::segment)
        .toList();
  }

  boolean isOverloaded() {
    return tails.unsortedBytes() > overloadBytes;
  }

  Room room() {
    return room;
  }

  /** Any loop may call this. See {@link Room#onMeasured}. */
  void publishSpace(Space space, long sortedBytes) {
    data.execute(() -> room.onMeasured(space, sortedBytes));
  }

  /** Says whether the change made any difference, and only then is it recorded. */
  boolean apply(Change change, Bytes records) {
    long previous = copy(change.segment()).current().lastAppend();
    if (!catalog.apply(change, dead -> {})) {
      return false;
    }
    long address = recorder.record(change, records);
    if (change instanceof Change.Append append) {
      tails.add(address, previous);
      room.onAppended(append.sizeBytes());
      int bytes = append.batch().batchBytes();
      if (sorted.looksWorthKeeping(bytes, catalog.appends() - previous)) {
        recorder.countKeepable(bytes);
      }
    }
    return true;
  }

  /**
   * Takes a new shelf, which holds all that is on the tape below {@code sortedEnd}. Any loop may
   * call this.
   *
   * @param whenUnused runs, on some other loop, once nobody reads the {@code retired} files
   */
  void publish(Shelf next, long sortedEnd, List<SortedFile> retired, Runnable whenUnused) {
    data.execute(
        () -> {
          shelf = next;
          tails.onSorted(sortedEnd);
          if (!retired.isEmpty()) {
            readers.forget(retired, whenUnused);
          }
        });
  }

  void read(SegmentId segment, long from, long until, int maxBytes, Callback<List<Batch>> done) {
    Edition edition = copy(segment).editionHolding(from).orElse(null);
    if (edition == null) {
      done.refuse(ErrorCode.MOVED, "This broker does not hold that part of the segment.");
      return;
    }
    EditionId id = edition.idIn(segment);
    Reading reading = new Reading(from, until, maxBytes);
    if (tails.read(edition, reading)) {
      done.ok(reading.batches());
    } else {
      List<SortedFile> files = shelf.during(edition.span());
      readers.search(reader -> reader.read(files, id, reading), done);
    }
  }

  void seek(SegmentId segment, long timestampMillis, Callback<Long> done) {
    Edition edition = copy(segment).current();
    if (edition.isEmpty() || edition.lastTimestampMillis() < timestampMillis) {
      done.ok(edition.end());
      return;
    }
    EditionId id = edition.idIn(segment);
    Optional<Long> inMemory =
        tails.first(edition, batch -> batch.timestampMillis() >= timestampMillis);
    if (inMemory.isPresent() && isFirstOrFollowsOneInMemory(edition, inMemory.get())) {
      done.ok(inMemory.get());
    } else {
      List<SortedFile> files = shelf.during(edition.span());
      readers.search(
          reader -> reader.seek(files, id, timestampMillis).or(() -> inMemory),
          // A search steps over damage, which may have hidden an earlier record than it found.
          found -> done.complete(isCurrent(id) ? found : Result.failed(Readers.DAMAGED)));
    }
  }

  private boolean isFirstOrFollowsOneInMemory(Edition edition, long position) {
    return position == edition.start()
        || tails.first(edition, batch -> batch.end() >= position).orElseThrow() < position;
  }

  private boolean isCurrent(EditionId edition) {
    return copy(edition.segment()).current().idIn(edition.segment()).equals(edition);
  }
}
