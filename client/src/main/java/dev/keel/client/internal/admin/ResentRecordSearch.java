package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordOrigin;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.TopicRequest.FenceResends;
import dev.keel.protocol.wire.TopicRequest.FindResent;
import dev.keel.protocol.wire.TopicRequest.IdentifyTopic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the records of an orphaned tail that their producers sent again, and so are in the topic,
 * or in a later tail.
 *
 * <p>A later record whose number is within its producer's numbers in the tail is a resend, and its
 * contents say of which record. Equal records of one producer can stand for each other. An unnamed
 * producer's batch keeps only its last number, but that bounds the others, and a resend has the
 * same ends. Named producers are fenced first, since a successor could resend after the search.
 *
 * <p>A record that was republished from another tail counts under its {@link RecordOrigin}, however
 * much later that was.
 */
final class ResentRecordSearch {
  /** How far the search goes beyond the first later record: the longest that a producer retries. */
  private static final long SPAN_MILLIS = Duration.ofHours(1).toMillis();

  /** A named producer's successor may resend for as long as the name is remembered. */
  private static final long NAMED_SPAN_MILLIS = Duration.ofHours(26).toMillis();

  private record Contents(ProducerId producer, NewRecord record) {
    static Contents of(TracedRecord traced) {
      return new Contents(traced.producer(), traced.record().toNewRecord());
    }
  }

  private final ClientSession session;
  private final OrphanedTail tail;
  private final boolean acceptDuplicates;
  private final Callback<Set<Long>> done;
  private final TailSummary summary;
  private final Map<OrphanedTail, Set<Long>> laterTails;

  /**
   * By number, since one resend may be met twice: in both halves of a merged range, or in a tail
   * and republished.
   */
  private final Map<Contents, Set<Long>> resends = new HashMap<>();

  /** Whether the search also reads what the topic had before the tail. */
  private boolean readsEarlierRecords;

  /**
   * @param laterTails those that are republished with this one, and the positions that they leave
   *     out
   * @param done gets the positions of the resent records in the tail
   */
  ResentRecordSearch(
      ClientSession session,
      TailSummary summary,
      Map<OrphanedTail, Set<Long>> laterTails,
      boolean acceptDuplicates,
      Callback<Set<Long>> done) {
    this.session = session;
    this.tail = summary.tail;
    this.summary = summary;
    this.laterTails = laterTails;
    this.acceptDuplicates = acceptDuplicates;
    this.done = done;
  }

  void start() {
    if (summary.named.isEmpty()) {
      search();
    } else {
      session.call(
          new FenceResends(
              tail,
              List.copyOf(summary.named.values()),
              summary.keyHashes.getMin(),
              summary.keyHashes.getMax()),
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
        summary.lastSequences.isEmpty()
            ? StepFunction.NONE
            : new StepFunction.Builder()
                .add(summary.keyHashes.getMin(), summary.keyHashes.getMax() + 1, from)
                .build(),
        Long.MAX_VALUE);
  }

  private void search(TopicId topic, StepFunction from, long firstMillis) {
    if (from.isEmpty()) {
      searchTails(List.copyOf(laterTails.keySet()));
      return;
    }
    long span = summary.named.isEmpty() ? SPAN_MILLIS : NAMED_SPAN_MILLIS;
    long untilMillis = Math.min(firstMillis, Long.MAX_VALUE - span) + span;
    session.call(
        new FindResent(
            tail.topic(),
            topic,
            summary.lastSequences,
            from,
            untilMillis,
            readsEarlierRecords ? null : tail.segment()),
        Callback.of(
            page -> {
              // Resends are later than the tail, so an older record shows that none has expired.
              if (page.passedExpired()
                  && page.timestampMillis() >= summary.timestamps.getMin()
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
                  !readsEarlierRecords || page.timestampMillis() > summary.timestamps.getMax();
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

  private void searchTails(List<OrphanedTail> tails) {
    if (tails.isEmpty()) {
      match();
      return;
    }
    OrphanedTail later = tails.getFirst();
    readsEarlierRecords = true;
    new TailReader(
            session,
            later,
            (batch, records) ->
                noteResends(batch, records, laterTails.getOrDefault(later, Set.of())))
        .read(later.from(), done, () -> searchTails(tails.subList(1, tails.size())));
  }

  /** An unnamed producer's numbers are only bounds, so the time must agree. */
  private boolean precedesTail(Batch batch, TracedRecord traced) {
    return (readsEarlierRecords || batch.sender().isRepublisher())
        && traced.origin().sequence() < summary.firstSequences.getOrDefault(traced.producer(), 0L)
        && (batch.isNamed() || batch.timestampMillis() <= summary.timestamps.getMin());
  }

  /** A repeat sends this tail's records under the same numbers again, which stores them once. */
  private boolean isRepublishedFromTail(Batch batch, RecordOrigin origin) {
    return batch.sender().isRepublisher() && origin.tail() == tail.beginning();
  }

  private void noteResends(Batch batch) {
    noteResends(batch, TracedRecord.allIn(batch, tail), Set.of());
  }

  private void noteResends(Batch batch, List<TracedRecord> records, Set<Long> leftOut) {
    for (int i = 0; i < records.size(); i++) {
      RecordOrigin origin = records.get(i).origin();
      if (origin.sequence() <= summary.lastSequences.getOrDefault(records.get(i).producer(), 0L)
          && !precedesTail(batch, records.get(i))
          && !isRepublishedFromTail(batch, origin)
          && !leftOut.contains(batch.position() + i)) {
        resends
            .computeIfAbsent(Contents.of(records.get(i)), unused -> new HashSet<>())
            .add(origin.sequence());
      }
    }
  }

  /** A resend stands for the record with its own number, or else for the last equal one. */
  private void match() {
    Set<Long> resent = new HashSet<>();
    Map<Contents, List<Long>> equal = new HashMap<>();
    var reader =
        new TailReader(
            session,
            tail,
            (batch, records) -> {
              for (int i = 0; i < records.size(); i++) {
                Contents contents = Contents.of(records.get(i));
                Set<Long> numbers = resends.get(contents);
                if (numbers != null && numbers.remove(records.get(i).origin().sequence())) {
                  resent.add(batch.position() + i);
                } else if (numbers != null) {
                  equal
                      .computeIfAbsent(contents, unused -> new ArrayList<>())
                      .add(batch.position() + i);
                }
              }
            });
    reader.read(
        resends.isEmpty() ? tail.to() : tail.from(),
        done,
        () -> {
          resends.forEach(
              (contents, numbers) ->
                  equal.getOrDefault(contents, List.of()).reversed().stream()
                      .limit(numbers.size())
                      .forEach(resent::add));
          done.ok(resent);
        });
  }
}
