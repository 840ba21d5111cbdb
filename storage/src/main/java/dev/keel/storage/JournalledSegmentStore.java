package dev.keel.storage;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.SealSpace;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.catalog.CopyVersion;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.journal.CopyState;
import dev.keel.storage.journal.JournalAppender;
import dev.keel.storage.journal.SegmentChange;
import dev.keel.storage.sorted.DamagedRegion;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The segment store that applies each change in memory and appends it to the journal, unless it
 * changed nothing.
 */
final class JournalledSegmentStore implements SegmentStore {
  private final LocalSegments localSegments;
  private final JournalAppender appender;
  private Consumer<SegmentId> damageListener = segment -> {};

  JournalledSegmentStore(LocalSegments localSegments, JournalAppender appender) {
    this.localSegments = localSegments;
    this.appender = appender;
  }

  @Override
  public void append(SegmentId segment, Batch batch) {
    applyAndJournal(new SegmentChange.Append(segment, BatchHeader.of(batch)), batch.records());
  }

  @Override
  public void describe(SegmentId segment, Bytes descriptor) {
    // The bytes may be a slice of a whole frame.
    applyAndJournal(new SegmentChange.Describe(segment, Bytes.wrap(descriptor.toArray())));
  }

  @Override
  public Bytes descriptor(SegmentId segment) {
    return localSegments.copy(segment).descriptor();
  }

  @Override
  public boolean isDeleted(SegmentId segment) {
    return localSegments.copy(segment).copyState() == CopyState.DELETED;
  }

  @Override
  public long lowestKept(TopicId topic) {
    return localSegments.lowestKept(topic);
  }

  @Override
  public boolean isOverloaded() {
    return localSegments.isOverloaded();
  }

  @Override
  public boolean reserveFor(long appendBytes) {
    return localSegments.freeSpace().reserveFor(appendBytes);
  }

  @Override
  public boolean isFull() {
    return localSegments.freeSpace().isFull();
  }

  @Override
  public boolean isFullForMetadata() {
    return localSegments.freeSpace().isFullForMetadata();
  }

  @Override
  public SealSpace sealSpace() {
    return localSegments.freeSpace().sealSpace();
  }

  @Override
  public boolean hasHeadroomFor(long recordBytes) {
    return localSegments.freeSpace().hasHeadroomFor(recordBytes);
  }

  @Override
  public Duration flushDelay() {
    return appender.flushDelay();
  }

  @Override
  public boolean isEmpty() {
    return localSegments.isEmpty();
  }

  @Override
  public long end(SegmentId segment) {
    return localSegments.copy(segment).current().end();
  }

  @Override
  public CopySummary summary(SegmentId segment) {
    return localSegments.copy(segment).summary();
  }

  @Override
  public void fence(SegmentId segment) {
    applyAndJournal(new SegmentChange.Advance(segment, CopyState.FENCED));
  }

  @Override
  public boolean isFenced(SegmentId segment) {
    return localSegments.copy(segment).copyState().hasReached(CopyState.FENCED);
  }

  @Override
  public void markComplete(SegmentId segment) {
    applyAndJournal(new SegmentChange.Advance(segment, CopyState.COMPLETE));
  }

  @Override
  public void trim(SegmentId segment, long start) {
    applyAndJournal(new SegmentChange.Trim(segment, start));
  }

  @Override
  public long start(SegmentId segment) {
    return localSegments.copy(segment).start();
  }

  @Override
  public void delete(SegmentId segment) {
    applyAndJournal(new SegmentChange.Advance(segment, CopyState.DELETED));
  }

  @Override
  public void deleteBelow(SegmentId lowestKept) {
    applyAndJournal(new SegmentChange.DeleteBelow(lowestKept));
  }

  @Override
  public void undelete(SegmentId firstUnfenced) {
    applyAndJournal(new SegmentChange.Undelete(firstUnfenced));
  }

  /** Starts an empty version, as damage does, and drops the old one at once. */
  @Override
  public void discard(SegmentId segment) {
    if (!localSegments.copy(segment).current().isEmpty()) {
      applyAndJournal(new SegmentChange.Damaged(segment));
    }
    markComplete(segment);
  }

  @Override
  public void load(SegmentId segment, Callback<?> failed, Runnable task) {
    localSegments.catalogLoader().load(segment, failed, task);
  }

  @Override
  public void segmentsAfter(SegmentId after, int limit, Callback<List<SegmentId>> done) {
    localSegments.catalogLoader().segmentsAfter(after, limit, done);
  }

  @Override
  public void afterFlush(Runnable task) {
    appender.afterFlush(task);
  }

  @Override
  public long journalUnits() {
    return appender.journalUnits();
  }

  @Override
  public void read(
      SegmentId segment, long from, long until, int maxBytes, Callback<List<Batch>> done) {
    localSegments.read(segment, from, until, maxBytes, done);
  }

  @Override
  public void seek(SegmentId segment, long timestampMillis, Callback<Long> done) {
    localSegments.seek(segment, timestampMillis, done);
  }

  @Override
  public OptionalLong damagedEnd(SegmentId segment) {
    return localSegments.copy(segment).damagedVersion().stream()
        .mapToLong(CopyVersion::end)
        .findAny();
  }

  @Override
  public void onDamage(Consumer<SegmentId> listener) {
    damageListener = listener;
    localSegments.damaged().forEach(listener);
  }

  /** Starts a new version of every copy that may have had records in the damaged region. */
  void markDamaged(DamagedRegion damage) {
    for (SegmentId segment : localSegments.segmentsAffectedBy(damage.unreadableSpan())) {
      applyAndJournal(new SegmentChange.Damaged(segment));
      damageListener.accept(segment);
    }
  }

  private void applyAndJournal(SegmentChange change) {
    applyAndJournal(change, Bytes.EMPTY);
  }

  private void applyAndJournal(SegmentChange change, Bytes records) {
    if (localSegments.apply(change, records)) {
      appender.onWrite();
    }
  }
}
