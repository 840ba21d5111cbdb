package dev.keel.storage;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.Tally;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.Stage;
import dev.keel.storage.journal.Turns;
import java.time.Duration;
import java.util.List;

/** Makes each change in memory, and writes it to the journal unless it changed nothing. */
final class JournalledSegments implements SegmentStore {
  private final Holdings holdings;
  private final Turns turns;

  JournalledSegments(Holdings holdings, Turns turns) {
    this.holdings = holdings;
    this.turns = turns;
  }

  @Override
  public void append(SegmentId segment, Batch batch) {
    make(new Change.Append(segment, batch).detached());
  }

  @Override
  public boolean isOverloaded() {
    return holdings.isOverloaded();
  }

  @Override
  public boolean isFull() {
    return holdings.isFull();
  }

  @Override
  public Duration flushDelay() {
    return turns.flushDelay();
  }

  @Override
  public long end(SegmentId segment) {
    return holdings.copy(segment).end();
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

  private void make(Change change) {
    if (holdings.apply(change)) {
      turns.write(change);
    }
  }
}
