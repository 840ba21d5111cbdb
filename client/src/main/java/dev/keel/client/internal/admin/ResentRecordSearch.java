package dev.keel.client.internal.admin;

import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.LastNamedBatch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.TopicRequest.FenceResends;
import dev.keel.protocol.wire.TopicRequest.FindResent;
import dev.keel.protocol.wire.TopicRequest.IdentifyTopic;
import dev.keel.protocol.wire.TopicRequest.ReadOrphans;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Finds the records of an orphaned tail that their producers sent again, and so are in the topic.
 *
 * <p>A later record whose number is within its producer's numbers in the tail is a resend, and its
 * contents say of which record. Equal records of one producer can stand for each other. An unnamed
 * producer's batch keeps only its last number, but that bounds the others, and a resend has the
 * same ends. Named producers are fenced first, since a successor could resend after the search.
 */
final class ResentRecordSearch {
  /** How far the search goes beyond the first later record: the longest that a producer retries. */
  private static final long SPAN_MILLIS = Duration.ofHours(1).toMillis();

  /** A named producer's successor may resend for as long as the name is remembered. */
  private static final long NAMED_SPAN_MILLIS = Duration.ofHours(26).toMillis();

  private record Contents(
      ProducerId producer, Bytes key, Bytes value, Map<String, String> headers) {
    static Contents of(Batch batch, ReadRecord record) {
      return new Contents(batch.sender(), record.key(), record.value(), record.headers());
    }
  }

  private final ClientSession session;
  private final OrphanedTail tail;
  private final boolean acceptDuplicates;
  private final Callback<Set<Long>> done;
  private final Map<ProducerId, Long> firstSequences = new HashMap<>();
  private final Map<ProducerId, Long> lastSequences = new HashMap<>();
  private final Map<ProducerId, LastNamedBatch> named = new LinkedHashMap<>();
  private final LongSummaryStatistics keyHashes = new LongSummaryStatistics();
  private final LongSummaryStatistics timestamps = new LongSummaryStatistics();

  /** By id, since the two halves of a merged range may each read the same batch. */
  private final Map<Contents, Set<RecordId>> resends = new HashMap<>();

  /** Whether the search also reads what the topic had before the tail. */
  private boolean readsEarlierRecords;

  /** {@code done} gets the positions of those records in the tail. */
  ResentRecordSearch(
      ClientSession session,
      OrphanedTail tail,
      boolean acceptDuplicates,
      Callback<Set<Long>> done) {
    this.acceptDuplicates = acceptDuplicates;
    this.session = session;
    this.tail = tail;
    this.done = done;
  }

  void start() {
    readTail(
        tail.from(),
        (batch, records) -> {
          timestamps.accept(batch.timestampMillis());
          firstSequences.putIfAbsent(batch.sender(), batch.sequenceBounds()[0]);
          lastSequences.put(batch.sender(), batch.lastSequence());
          if (batch.isNamed()) {
            named.put(batch.sender(), LastNamedBatch.of(batch));
          }
          records.forEach(record -> keyHashes.accept(KeyRange.hash(record.key())));
        },
        this::fence);
  }

  private void fence() {
    if (named.isEmpty()) {
      search();
    } else {
      session.call(
          new FenceResends(
              tail, List.copyOf(named.values()), keyHashes.getMin(), keyHashes.getMax()),
          done.delegateFailure(fenced -> search()));
    }
  }

  /** A rollback may have taken back the tail's topic. Then all of its namesake is searched. */
  private void search() {
    session.call(
        new IdentifyTopic(tail.topic()), done.delegateFailure(topic -> search(topic.id())));
  }

  private void search(TopicId topic) {
    readsEarlierRecords = !topic.equals(tail.segment().topic());
    searchFrom(topic, readsEarlierRecords ? 0 : tail.from());
  }

  private void searchFrom(TopicId topic, long from) {
    search(
        topic,
        lastSequences.isEmpty()
            ? StepFunction.NONE
            : new StepFunction.Builder()
                .add(keyHashes.getMin(), keyHashes.getMax() + 1, from)
                .build(),
        Long.MAX_VALUE);
  }

  private void search(TopicId topic, StepFunction from, long firstMillis) {
    if (from.isEmpty()) {
      match();
      return;
    }
    long span = named.isEmpty() ? SPAN_MILLIS : NAMED_SPAN_MILLIS;
    long untilMillis = Math.min(firstMillis, Long.MAX_VALUE - span) + span;
    session.call(
        new FindResent(
            tail.topic(),
            topic,
            lastSequences,
            from,
            untilMillis,
            readsEarlierRecords ? null : tail.segment()),
        Callback.of(
            page -> {
              // Resends are later than the tail, so an older record shows that none has expired.
              if (page.passedExpired()
                  && page.timestampMillis() >= timestamps.getMin()
                  && !acceptDuplicates) {
                done.refuse(
                    ErrorCode.CURSOR_EXPIRED,
                    "Retention has deleted records that may have been resends of tail "
                        + tail.name()
                        + ", so readers could get some twice: add --accept-duplicates to republish it anyway.");
                return;
              }
              page.batches().forEach(this::noteResends);
              boolean isLater =
                  !readsEarlierRecords || page.timestampMillis() > timestamps.getMax();
              search(
                  topic,
                  page.next(),
                  isLater ? Math.min(firstMillis, page.timestampMillis()) : firstMillis);
            },
            failure -> {
              if (failure.code() == ErrorCode.INVALID_CURSOR && !readsEarlierRecords) {
                // The tail's positions are of another history, and do not tell where that forked.
                readsEarlierRecords = true;
                searchFrom(topic, 0);
              } else {
                done.fail(failure);
              }
            }));
  }

  /** An unnamed producer's numbers are only bounds, so the time must agree. */
  private boolean precedesTail(Batch batch, long sequenceBound) {
    return readsEarlierRecords
        && sequenceBound < firstSequences.getOrDefault(batch.sender(), 0L)
        && (batch.isNamed() || batch.timestampMillis() <= timestamps.getMin());
  }

  private void noteResends(Batch batch) {
    long lastInTail = lastSequences.getOrDefault(batch.sender(), 0L);
    long[] bounds = batch.sequenceBounds();
    int next = 0;
    for (ReadRecord record : recordsOf(batch)) {
      long bound = bounds[next++];
      if (bound <= lastInTail && !precedesTail(batch, bound)) {
        resends
            .computeIfAbsent(Contents.of(batch, record), unused -> new HashSet<>())
            .add(record.id());
      }
    }
  }

  private void match() {
    Map<Contents, List<Long>> equal = new HashMap<>();
    readTail(
        resends.isEmpty() ? tail.to() : tail.from(),
        (batch, records) -> {
          for (int i = 0; i < records.size(); i++) {
            Contents contents = Contents.of(batch, records.get(i));
            if (resends.containsKey(contents)) {
              equal
                  .computeIfAbsent(contents, unused -> new ArrayList<>())
                  .add(batch.position() + i);
            }
          }
        },
        () -> {
          Set<Long> resent = new HashSet<>();
          resends.forEach(
              (contents, ids) ->
                  equal.getOrDefault(contents, List.of()).reversed().stream()
                      .limit(ids.size())
                      .forEach(resent::add));
          done.ok(resent);
        });
  }

  /** Passes over damage. */
  private void readTail(long from, BiConsumer<Batch, List<ReadRecord>> each, Runnable next) {
    if (from >= tail.to()) {
      next.run();
      return;
    }
    session.call(
        new ReadOrphans(tail, from),
        done.delegateFailure(
            read -> {
              read.batches().forEach(batch -> each.accept(batch, recordsOf(batch)));
              readTail(
                  read.batches().isEmpty() ? from + 1 : read.batches().getLast().end(), each, next);
            }));
  }

  private List<ReadRecord> recordsOf(Batch batch) {
    return ClusterAdmin.unpack(tail, List.of(batch), batch.position());
  }
}
