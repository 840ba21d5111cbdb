package dev.keel.broker.topic.leader;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.locate.SegmentOpener;
import dev.keel.broker.topic.producers.NamedProducer;
import dev.keel.broker.topic.producers.ProducerBudget;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.AcknowledgedEnd;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.segment.RecordHashes;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.segment.StoredEvidence;
import dev.keel.protocol.segment.StoredEvidence.LastAcknowledged;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.MarkStored;
import dev.keel.protocol.wire.TopicRequest.NoteBatch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Serves the requests with which named producers begin, and report their progress. */
final class NameClaims {
  private static final long MAX_SEQUENCE = Long.MAX_VALUE / 4 * 3;

  private static final Failure TAKEN_BACK =
      Failure.refused(ErrorCode.CONFLICT, "The topic no longer has the producer's records.");

  private final TopicContext context;
  private final SegmentOpener opener;
  private final LastingGaps gaps = new LastingGaps();
  private final AbandonedBatches abandoned = new AbandonedBatches();
  private final LastingRepeats repeats = new LastingRepeats();
  private long hashesUntilCheck;

  NameClaims(TopicContext context, SegmentOpener opener) {
    this.context = context;
    this.opener = opener;
  }

  void claim(Topic topic, ClaimName request, Callback<NameClaim> done) {
    long nowNanos = context.loop().nanoTime();
    NamedProducer named = topic.producers().named(request.name());
    long next = named == null ? 0 : named.next();
    boolean gapHasLasted = gaps.hasLasted(request, next, nowNanos);
    Result<NameClaim> answer = topic.producers().answerWithoutChange(request, gapHasLasted);
    if (request.first() < 1 || request.first() > MAX_SEQUENCE) {
      done.refuse(ErrorCode.BAD_REQUEST, "The sequence number is out of range.");
    } else if (request.rules().lacksTopic()) {
      done.refuse(ErrorCode.BAD_REQUEST, "The claim must quote its topic's id.");
    } else if (request.rules().topic() != null && !topic.id().equals(request.rules().topic())) {
      done.fail(SequenceRules.TOPIC_REMADE);
    } else if (answer != null) {
      done.complete(gaps.review(request, next, answer, nowNanos));
    } else {
      var command =
          new TopicCommand.Claim(
              topic.id(), request, context.loop().random().nextLong(), gapHasLasted);
      context
          .leadership()
          .propose(command, done.delegateFailure(applied -> grant(topic, request, done)));
    }
  }

  void markStored(MarkStored request, Callback<Done> done) {
    if (request.below() > MAX_SEQUENCE) {
      done.refuse(ErrorCode.BAD_REQUEST, "The sequence number is out of range.");
      return;
    }
    StoredEvidence evidence = request.evidence();
    if (evidence != null
        && context.topics().find(request.topic()) instanceof Result.Ok<Topic>(var topic)) {
      ProducerHistory history = topic.producers().historyOf(request.name(), 0, KeyRange.SPACE);
      check(
          topic,
          history,
          evidence,
          done.delegateFailure(
              checked -> propose(request, evidence.endsNotSealedIn(history), done)));
    } else {
      propose(request, Map.of(), done);
    }
  }

  private void propose(MarkStored request, Map<SegmentId, Long> ends, Callback<Done> done) {
    var bare = new MarkStored(request.topic(), request.name(), request.claim(), request.below());
    context.leadership().propose(new TopicCommand.Mark(bare, ends), done);
  }

  /**
   * A restore ends every boot. So none has touched an active segment whose writer's boot has
   * answered this leader. Any other is sealed first, and the producer asks again.
   */
  private void check(
      Topic topic, ProducerHistory history, StoredEvidence evidence, Callback<Done> done) {
    if (evidence.sealed().exceeds(history.lastSequence())) {
      done.fail(TAKEN_BACK);
      return;
    }
    Set<ActiveRange> unconfirmed = new LinkedHashSet<>();
    for (LastAcknowledged last : evidence.since()) {
      if (!last.isSealedIn(history)) {
        ActiveRange range = topic.rangeAt(last.keys().from());
        if (!last.isFrom(range.id(), range.segment().start())) {
          done.fail(TAKEN_BACK);
          return;
        } else if (!opener.wasOpened(range)) {
          unconfirmed.add(range);
        }
      }
    }
    Gather.<ActiveRange, AcknowledgedEnd>all(
        List.copyOf(unconfirmed),
        (range, answered) -> opener.progress(topic, range, answered),
        done.delegateFailure(ends -> done.ok(Done.DONE)));
  }

  void note(Topic topic, NoteBatch request, Callback<RecentBatches> done) {
    NamedProducer named = topic.producers().named(request.name());
    if (request.batch() == null && named != null && repeats.haveLasted(request.topic(), named)) {
      done.ok(RecentBatches.NONE);
    } else if (request.batch() == null) {
      done.complete(topic.producers().recentBatchesOf(request.name()));
    } else if (!isWellFormed(request.batch())) {
      done.refuse(ErrorCode.BAD_REQUEST, "The batch's numbers or hashes are out of range.");
    } else {
      boolean restart =
          named != null
              && abandoned.isBlockedByOne(
                  request.topic(), named, request.batch(), context.loop().nanoTime());
      Long successor = restart ? context.loop().random().nextLong() : null;
      var command = new TopicCommand.Note(request, successor, isBudgetDue(request.batch()));
      context
          .leadership()
          .propose(command, done.delegateFailure(applied -> done.ok(RecentBatches.NONE)));
    }
  }

  private static boolean isWellFormed(RecentBatches.Noted batch) {
    return 1 <= batch.first()
        && batch.first() <= batch.last()
        && batch.last() <= MAX_SEQUENCE
        && batch.hashes().count() <= RecordHashes.MAX_RECORDS;
  }

  private boolean isBudgetDue(RecentBatches.Noted batch) {
    hashesUntilCheck -= batch.hashes().count();
    if (hashesUntilCheck > 0) {
      return false;
    }
    hashesUntilCheck = ProducerBudget.HASHES_BETWEEN_CHECKS;
    return true;
  }

  /** Later entries may have been applied too, so the claim is checked once more. */
  private static void grant(Topic topic, ClaimName request, Callback<NameClaim> done) {
    NamedProducer named = topic.producers().named(request.name());
    if (named == null || request.first() > named.next()) {
      done.refuse(ErrorCode.UNAVAILABLE, "The producer's name has just expired.");
    } else {
      done.ok(named.claim());
    }
  }
}
