package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Open;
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
  private record Step(Sent from, Sent to) {}

  private final Trails trails;
  private final GroupStarts starts;
  private final Retention retention;
  private final Deletions deletions;
  private final Findings findings;
  private final Map<Key, Forerunners> keys = new HashMap<>();
  private final Set<Step> steps = new HashSet<>();

  RetentionPromises(
      Logs logs,
      Trails trails,
      GroupStarts starts,
      Retention retention,
      Deletions deletions,
      Findings findings) {
    this.trails = trails;
    this.starts = starts;
    this.retention = retention;
    this.deletions = deletions;
    this.findings = findings;
    logs.all().stream()
        .filter(log -> log.sent().stream().anyMatch(Sent::isDeleted))
        .forEach(log -> keys.put(log.key(), new Forerunners(log)));
  }

  void check() {
    if (!keys.isEmpty()) {
      trails.opens().forEach(this::checkReader);
      trails.groups().forEach(this::checkGroup);
    }
  }

  private void checkReader(Open open) {
    Trail trail = trails.of(open.call().client());
    for (Key key : trail.keys().stream().filter(keys::containsKey).toList()) {
      List<Receipt> own = trail.of(key);
      List<Receipt> behind = trails.behind(open, key);
      Sent first = own.getFirst().fate();
      if (first.isDeleted() && behind.stream().anyMatch(had -> goesBack(had.fate(), first))) {
        findings.breach(Promise.NO_REPLAY, "%s got %s, which lies behind it", open, first);
      }
      check(
          own,
          behind.isEmpty() ? null : behind.getLast().fate(),
          (missed, time) -> wasPassed(open, missed, time),
          missed -> liesBeforeStart(trails.originOf(open), missed, own.getFirst().polledNanos()));
    }
  }

  private void checkGroup(Trails.Group group) {
    List<Skips> members = trails.membersOf(group).stream().map(trails::skipsOf).toList();
    long began = members.stream().mapToLong(Skips::firstPage).min().orElse(0);
    for (List<Receipt> receipts : trails.receiptsOf(group).values()) {
      check(
          receipts,
          null,
          (missed, time) -> members.stream().anyMatch(skips -> wasSkipped(skips, missed, time)),
          missed -> starts.mayPass(group, missed) || retention.mayHaveExpired(missed, began));
      if (spansDeletion(receipts.getFirst().fate(), receipts.getLast().fate())) {
        findings.reach(HardCase.GROUP_ACROSS_RECREATED_TOPIC);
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
      List<Receipt> receipts,
      @Nullable Sent inherited,
      BiPredicate<Sent, Long> passed,
      Predicate<Sent> beforeStart) {
    Forerunners forerunners = keys.get(receipts.getFirst().fate().event().key());
    if (forerunners == null) {
      return;
    }
    Set<Sent> had = receipts.stream().map(Receipt::fate).collect(Collectors.toSet());
    Receipt before = null;
    for (Receipt receipt : receipts) {
      Sent last = before != null && before.member() == receipt.member() ? before.fate() : inherited;
      if (last != null && receipt.fate().isDeleted()) {
        checkStep(last, receipt);
      }
      for (Sent missed : forerunners.of(receipt.fate())) {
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

  private boolean mayBeOfAnEarlierTopic(Sent missed, Sent got) {
    return deletions.mayLieBetween(
        got.event().key().topic(), missed.offeredNanos(), got.knownNanos());
  }

  private boolean spansDeletion(Sent first, Sent last) {
    return deletions.liesBetween(
        first.event().key().topic(), first.knownNanos(), last.offeredNanos());
  }

  private void checkStep(Sent last, Receipt next) {
    steps.add(new Step(last, next.fate()));
    if (goesBack(last, next.fate()) || steps.contains(new Step(next.fate(), last))) {
      findings.breach(Promise.NO_REPLAY, "%s got %s after %s", next.holder(), next.fate(), last);
    }
  }

  private static boolean goesBack(Sent had, Sent deleted) {
    return had.index() == deleted.index() || had.isStored() || deleted.isSurelyBefore(had);
  }

  /** A reader inherits what was received or skipped before its cursor was saved. */
  private boolean wasPassed(Open reader, Sent missed, long now) {
    long time = now;
    for (Open open = reader; open != null; open = trails.parentOf(open)) {
      if (wasSkipped(trails.skipsOf(open.call().client()), missed, time)) {
        return true;
      }
      if (open.beginning() instanceof Beginning.Saved(Mark cursor)) {
        if (trails.of(cursor.client()).behind(cursor, missed.event().key()).stream()
            .anyMatch(receipt -> receipt.fate().index() == missed.index())) {
          return true;
        }
        time = cursor.issued();
      }
    }
    return false;
  }

  private boolean liesBeforeStart(Open origin, Sent missed, long time) {
    long firstPage = trails.skipsOf(origin.call().client()).firstPage();
    return trails
        .startOf(origin)
        .map(
            start ->
                start.mayPass(missed)
                    || (!start.isLatest()
                        && retention.mayHaveExpired(missed, Math.min(firstPage, time))))
        .orElse(missed.offeredNanos() <= origin.call().returned());
  }

  private boolean wasSkipped(Skips skips, Sent missed, long time) {
    boolean skipped =
        skips.excuse(missed.offeredNanos(), time) && retention.mayHaveExpired(missed, time);
    if (skipped) {
      findings.reach(HardCase.SKIPPED_EXPIRED);
    }
    return skipped;
  }
}
