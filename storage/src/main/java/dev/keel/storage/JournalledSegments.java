package dev.keel.storage;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.Tally;
import dev.keel.storage.catalog.Edition;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.Stage;
import dev.keel.storage.journal.Turns;
import dev.keel.storage.sorted.Damage;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Makes each change in memory, and writes it to the journal unless it changed nothing. */
final class JournalledSegments implements SegmentStore {
  private final Holdings holdings;
  private final Turns turns;
  private Consumer<SegmentId> damageListener = segment -> {};

  JournalledSegments(Holdings holdings, Turns turns) {
    this.holdings = holdings;
    this.turns = turns;
  }

  @Override
  public void append(SegmentId segment, Batch batch) {
    make(new Change.Append(segment, BatchHeader.of(batch)), batch.records());
  }

  @Override
  public boolean isOverloaded() {
    return holdings.isOverloaded();
  }

  @Override
  public boolean isFull() {
    return holdings.room().isFull();
  }

  @Override
  public boolean hasHeadroom() {
    return holdings.room().hasHeadroom();
  }

  @Override
  public Duration flushDelay() {
    return turns.flushDelay();
  }

  @Override
  public long end(SegmentId segment) {
    return holdings.copy(segment).current().end();
  }

  @Override
  public Tally tally(SegmentId segment) {
    return holdings.copy(segment).tally();
  }

  @Override
  public void fence(SegmentId segment) {
    make(new Change.Advance(segment, Stage.FENCED));
  }

  @Override
  public boolean isFenced(SegmentId segment) {
    return holdings.copy(segment).stage().hasReached(Stage.FENCED);
  }

  @Override
  public void settle(SegmentId segment) {
    make(new Change.Advance(segment, Stage.SETTLED));
  }

  @Override
  public void delete(SegmentId segment) {
    make(new Change.Advance(segment, Stage.DELETED));
  }

  @Override
  public void deleteBelow(SegmentId lowestKept) {
    make(new Change.DeleteBelow(lowestKept));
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
  public void read(
      SegmentId segment, long from, long until, int maxBytes, Callback<List<Batch>> done) {
    holdings.read(segment, from, until, maxBytes, done);
  }

  @Override
  public void seek(SegmentId segment, long timestampMillis, Callback<Long> done) {
    holdings.seek(segment, timestampMillis, done);
  }

  @Override
  public OptionalLong damagedEnd(SegmentId segment) {
    return holdings.copy(segment).remains().stream().mapToLong(Edition::end).findAny();
  }

  @Override
  public void onDamage(Consumer<SegmentId> listener) {
    damageListener = listener;
    holdings.damaged().forEach(listener);
  }

  /** Has every copy that may have had records there begin again. */
  void setAside(Damage damage) {
    for (SegmentId segment : holdings.spoiledBy(damage.hole())) {
      make(new Change.Damaged(segment));
      damageListener.accept(segment);
    }
  }

  private void make(Change change) {
    make(change, Bytes.EMPTY);
  }

  private void make(Change change, Bytes records) {
    if (holdings.apply(change, records)) {
      turns.onWrite();
    }
  }
}
