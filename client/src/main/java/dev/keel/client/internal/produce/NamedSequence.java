package dev.keel.client.internal.produce;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.IdentifyTopic;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.protocol.wire.TopicRequest.MarkStored;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A named producer's dealings with one topic's vnode. A writer sees only its own range's numbers,
 * so only the vnode can notice a gap: the producer tells it where it begins, and from time to time
 * how far its records are all stored.
 */
final class NamedSequence {
  /** Each report also keeps the name from expiring. */
  private static final long REPORT_NANOS = Duration.ofMinutes(1).toNanos();

  /** Longer than any record is retried for, and far shorter than a name is remembered. */
  private static final long CLAIM_NANOS = Duration.ofHours(2).toNanos();

  /** A report lets the vnode drop the steps of a history, so a long one brings it forward. */
  private static final int REPORT_AT_STEPS = 8;

  private static final Failure RESTORED =
      Failure.refused(ErrorCode.CONFLICT, "The cluster has been restored from a backup.");

  private static final Failure RESTARTED =
      Failure.refused(ErrorCode.BAD_REQUEST, "The producer's name has begun anew.");

  private final ClientSession session;
  private final TopicName topic;
  private final ProducerId name;
  private final SequenceRules rules;
  private final @Nullable String owner;
  private final Predicate<NameClaim> usable;
  private final Runnable onForgotten;

  /** From the first record that is not acknowledged, in order. */
  private final Deque<PendingRecord> open = new ArrayDeque<>();

  private final List<Callback<Done>> awaitingReport = new ArrayList<>();
  private @Nullable NameClaim claim;
  private EvidenceTracker stored = new EvidenceTracker();
  private int restoresAtClaim;
  private long storedBelow;
  private long reportedBelow;
  private long confirmedNanos;
  private boolean reporting;

  NamedSequence(
      ClientSession session,
      TopicName topic,
      ProducerId name,
      long first,
      NameTerms terms,
      Runnable onForgotten) {
    this.session = session;
    this.topic = topic;
    this.name = name;
    this.storedBelow = first;
    this.rules = terms.rules();
    this.owner = terms.owner();
    this.usable = terms.usable();
    this.onForgotten = onForgotten;
  }

  boolean isClaimed() {
    return claim != null;
  }

  /** Whether the vnode that answered still has the name as it was claimed, and its records. */
  boolean isKnownIn(Locate.Locations found) {
    ProducerHistory history = found.history();
    return claim != null
        && !wasRestoredSince(restoresAtClaim)
        && history.claim() != null
        && history.claim().continues(claim)
        && (rules.outlivesTopic() || stored.isBorneOutBy(history, found.locations()));
  }

  /**
   * A restore takes acknowledged records away, and the vnode cannot tell. Kafka's producers, whose
   * names outlive the topic, never go back, so they are not disturbed.
   */
  private boolean wasRestoredSince(int restores) {
    return session.restores() != restores && !rules.outlivesTopic();
  }

  /** Whether a record is acknowledged though an earlier one is not. */
  boolean hasAcknowledgedAhead() {
    return open.stream().anyMatch(record -> record.stored);
  }

  void claim(Duration limit, Callback<Done> done) {
    if (!rules.lacksTopic()) {
      claimBy(rules, limit, done);
      return;
    }
    Callback<Done> claimed = Callback.of(done::ok, failure -> done.fail(retriedIfRemade(failure)));
    session.call(
        new IdentifyTopic(topic),
        limit,
        done.delegateFailure(found -> claimBy(rules.in(found.id()), limit, claimed)));
  }

  /** The producer chose no topic, so it may follow one that was made again just now. */
  private static Failure retriedIfRemade(Failure failure) {
    return failure.message().equals(SequenceRules.TOPIC_REMADE.message())
        ? Failure.refused(ErrorCode.UNAVAILABLE, failure.message())
        : failure;
  }

  private void claimBy(SequenceRules quoting, Duration limit, Callback<Done> done) {
    long first = storedBelow;
    session.call(
        new ClaimName(topic, name, first, quoting, owner),
        limit,
        done.delegateFailure(
            granted -> {
              if (!usable.test(granted)) {
                done.fail(RESTARTED);
                return;
              }
              claim = granted;
              restoresAtClaim = session.restores();
              reportedBelow = first;
              confirmedNanos = session.loop().nanoTime();
              done.ok(Done.DONE);
            }));
  }

  void dropClaim() {
    claim = null;
    stored = new EvidenceTracker();
  }

  /** Call it before the record is routed. */
  void add(PendingRecord record) {
    long sinceConfirmed = session.loop().nanoTime() - confirmedNanos;
    if (sinceConfirmed > REPORT_NANOS && !reporting) {
      sendReport();
    }
    // The report goes first, or the new claim would seem to skip numbers.
    if (claim != null && sinceConfirmed > CLAIM_NANOS && open.isEmpty()) {
      onForgotten.run();
    }
    open.add(record);
  }

  void acknowledged(PendingRecord record) {
    record.stored = true;
    while (!open.isEmpty() && open.getFirst().stored) {
      storedBelow = open.removeFirst().sequence + 1;
    }
  }

  /** Call it before the records are {@linkplain #acknowledged acknowledged}. */
  void noteStored(SegmentLocation in, long sequence, long end) {
    stored.acknowledged(in, sequence, end);
  }

  /** Call it before any record is settled by this history. */
  void noteStored(ProducerHistory history) {
    stored.located(history);
  }

  void located(ProducerHistory history) {
    if (history.lastSequence().size() > REPORT_AT_STEPS) {
      report(Callback.ignore());
    }
  }

  /** Succeeds once the vnode has recorded how far the records are acknowledged now. */
  void report(Callback<Done> done) {
    awaitingReport.add(done);
    reportIfAwaited();
  }

  private void reportIfAwaited() {
    if (reporting || awaitingReport.isEmpty()) {
      return;
    }
    if (claim == null) {
      takeWaiters().forEach(done -> done.refuse(ErrorCode.UNAVAILABLE, "The name is not claimed."));
    } else if (reportedBelow == storedBelow) {
      takeWaiters().forEach(done -> done.ok(Done.DONE));
    } else {
      sendReport();
    }
  }

  private void sendReport() {
    NameClaim reported = claim;
    if (reported == null) {
      return;
    }
    reporting = true;
    long below = storedBelow;
    List<Callback<Done>> waiters = takeWaiters();
    int restores = restoresAtClaim;
    MarkStored report =
        new MarkStored(
            topic, name, reported, below, rules.outlivesTopic() ? null : stored.evidence());
    session.callRebuilding(
        () -> session.vnodeOf(report.lastHash()),
        // An attempt that follows a restore vouches for nothing.
        () -> wasRestoredSince(restores) ? new MarkStored(topic, name, reported, 0) : report,
        answer -> {
          Result<Done> result = wasRestoredSince(restores) ? Result.failed(RESTORED) : answer;
          reporting = false;
          if (reported.equals(claim) && restores == restoresAtClaim) {
            noteReport(below, result);
          }
          waiters.forEach(done -> done.complete(result));
          reportIfAwaited();
        });
  }

  private void noteReport(long below, Result<Done> result) {
    if (!(result instanceof Result.Failed<Done>(var failure))) {
      reportedBelow = below;
      confirmedNanos = session.loop().nanoTime();
    } else if (failure.code() == ErrorCode.CONFLICT) {
      onForgotten.run();
    }
  }

  private List<Callback<Done>> takeWaiters() {
    List<Callback<Done>> waiters = List.copyOf(awaitingReport);
    awaitingReport.clear();
    return waiters;
  }
}
