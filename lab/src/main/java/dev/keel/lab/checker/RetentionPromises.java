package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Open;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Nobody misses a record in silence, even one that is gone by the audit. Such records have no
 * positions, so they are judged by what clients could tell of their order.
 */
final class RetentionPromises {
  /** Two records of a key, which some client got one straight after the other. */
  private record Step(SentRecord from, SentRecord to) {}

  private final ClientTraces traces;
  private final GroupStarts starts;
  private final RetentionModel retention;
  private final Deletions deletions;
  private final VerdictBuilder findings;
  private final Map<TopicKey, Predecessors> keys = new HashMap<>();
  private final Set<Step> steps = new HashSet<>();

  RetentionPromises(
      ObservedLogs logs,
      ClientTraces traces,
      GroupStarts starts,
      RetentionModel retention,
      Deletions deletions,
      VerdictBuilder findings) {
    this.traces = traces;
    this.starts = starts;
    this.retention = retention;
    this.deletions = deletions;
    this.findings = findings;
    logs.all().stream()
        .filter(log -> log.sent().stream().anyMatch(SentRecord::isDeleted))
        .forEach(log -> keys.put(log.key(), new Predecessors(log)));
  }

  void check() {
    if (!keys.isEmpty()) {
      traces.opens().forEach(this::checkReader);
      traces.groups().forEach(this::checkGroup);
    }
  }

  private void checkReader(Open open) {
    ClientTrace trace = traces.of(open.call().client());
    for (TopicKey key : trace.keys().stream().filter(keys::containsKey).toList()) {
      List<ReceivedRecord> own = trace.of(key);
      List<ReceivedRecord> behind = traces.behind(open, key);
      SentRecord first = own.getFirst().fate();
      if (first.isDeleted() && behind.stream().anyMatch(had -> goesBack(had.fate(), first))) {
        findings.breach(Promise.NO_REPLAY, "%s got %s, which lies behind it", open, first);
      }
      check(
          own,
          behind.isEmpty() ? null : behind.getLast().fate(),
          (missed, time) -> wasPassed(open, missed, time),
          missed -> liesBeforeStart(traces.originOf(open), missed, own.getFirst().polledNanos()));
    }
  }

  private void checkGroup(ClientTraces.Group group) {
    List<ExpirySkips> members = traces.membersOf(group).stream().map(traces::skipsOf).toList();
    long began = members.stream().mapToLong(ExpirySkips::firstPage).min().orElse(0);
    for (List<ReceivedRecord> receipts : traces.receiptsOf(group).values()) {
      check(
          receipts,
          null,
          (missed, time) -> members.stream().anyMatch(skips -> wasSkipped(skips, missed, time)),
          missed -> starts.mayPass(group, missed) || retention.mayHaveExpired(missed, began));
      if (spansDeletion(receipts.getFirst().fate(), receipts.getLast().fate())) {
        findings.reach(CoverageCase.GROUP_ACROSS_RECREATED_TOPIC);
      }
    }
  }

  /**
   * Checks one key of a reader or a group.
   *
   * @param inherited the last record of the key behind the cursor at which it began
   * @param passed whether it may lack a record, by a time, because of a skip or a forebear
   * @param beforeStart whether a record may lie before where it began
   */
  private void check(
      List<ReceivedRecord> receipts,
      @Nullable SentRecord inherited,
      BiPredicate<SentRecord, Long> passed,
      Predicate<SentRecord> beforeStart) {
    Predecessors predecessors = keys.get(receipts.getFirst().fate().event().key());
    if (predecessors == null) {
      return;
    }
    Set<SentRecord> had = receipts.stream().map(ReceivedRecord::fate).collect(Collectors.toSet());
    ReceivedRecord before = null;
    for (ReceivedRecord receipt : receipts) {
      SentRecord last =
          before != null && before.member() == receipt.member() ? before.fate() : inherited;
      if (last != null && receipt.fate().isDeleted()) {
        checkStep(last, receipt);
      }
      for (SentRecord missed : predecessors.of(receipt.fate())) {
        boolean hadBegun = last != null && last.isSurelyBefore(missed);
        if (missed.isDeleted()
            && !had.contains(missed)
            && !mayBeOfAnEarlierTopic(missed, receipt.fate())
            && (hadBegun || !beforeStart.test(missed))
            && !passed.test(missed, receipt.polledNanos())) {
          findings.breach(
              Promise.NO_GAPS, "%s got %s without %s", receipt.holder(), receipt.fate(), missed);
        }
      }
      before = receipt;
    }
  }

  private boolean mayBeOfAnEarlierTopic(SentRecord missed, SentRecord got) {
    return deletions.mayLieBetween(
        got.event().key().topic(), missed.offeredNanos(), got.knownNanos());
  }

  private boolean spansDeletion(SentRecord first, SentRecord last) {
    return deletions.liesBetween(
        first.event().key().topic(), first.knownNanos(), last.offeredNanos());
  }

  private void checkStep(SentRecord last, ReceivedRecord next) {
    steps.add(new Step(last, next.fate()));
    if (goesBack(last, next.fate()) || steps.contains(new Step(next.fate(), last))) {
      findings.breach(Promise.NO_REPLAY, "%s got %s after %s", next.holder(), next.fate(), last);
    }
  }

  private static boolean goesBack(SentRecord had, SentRecord deleted) {
    return had.index() == deleted.index() || had.isStored() || deleted.isSurelyBefore(had);
  }

  /** A reader inherits what was received or skipped before its cursor was saved. */
  private boolean wasPassed(Open reader, SentRecord missed, long now) {
    long time = now;
    for (Open open = reader; open != null; open = traces.parentOf(open)) {
      if (wasSkipped(traces.skipsOf(open.call().client()), missed, time)) {
        return true;
      }
      if (open.beginning() instanceof ReadStart.Saved(CursorRef cursor)) {
        if (traces.of(cursor.client()).behind(cursor, missed.event().key()).stream()
            .anyMatch(receipt -> receipt.fate().index() == missed.index())) {
          return true;
        }
        time = cursor.issued();
      }
    }
    return false;
  }

  private boolean liesBeforeStart(Open origin, SentRecord missed, long time) {
    long firstPage = traces.skipsOf(origin.call().client()).firstPage();
    return traces
        .startOf(origin)
        .map(
            start ->
                start.mayPass(missed)
                    || (!start.isLatest()
                        && retention.mayHaveExpired(missed, Math.min(firstPage, time))))
        .orElse(missed.offeredNanos() <= origin.call().returned());
  }

  private boolean wasSkipped(ExpirySkips skips, SentRecord missed, long time) {
    boolean skipped =
        skips.excuse(missed.offeredNanos(), time) && retention.mayHaveExpired(missed, time);
    if (skipped) {
      findings.reach(CoverageCase.SKIPPED_EXPIRED);
    }
    return skipped;
  }
}
