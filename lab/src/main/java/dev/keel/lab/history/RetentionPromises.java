package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Open;
import dev.keel.lab.rules.Fate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Nobody misses a record in silence, even one that is gone by the audit. Such records have no
 * positions, so they are judged by what clients could tell of their order.
 */
record RetentionPromises(Logs logs, Trails trails, Retention retention, Findings findings) {
  /** Whether some reading may lack a record, at a time, without having asked to skip. */
  private interface Excuse {
    boolean covers(Sent missed, long time);
  }

  void check() {
    Map<Key, Forerunners> keys = new HashMap<>();
    logs.all().stream()
        .filter(log -> log.sent().stream().anyMatch(Sent::isDeleted))
        .forEach(log -> keys.put(log.key(), new Forerunners(log)));
    if (keys.isEmpty()) {
      return;
    }
    for (Open open : trails.opens()) {
      Trail trail = trails.of(open.call().client());
      for (Key key : trail.keys()) {
        checkResume(open, trail.of(key).getFirst());
        check(trail.of(key), keys.get(key), (missed, time) -> isExcused(open, missed, time));
      }
    }
    for (String group : trails.groups()) {
      List<Skips> skips = trails.membersOf(group).stream().map(trails::skipsOf).toList();
      long began = skips.stream().mapToLong(Skips::firstPage).min().orElse(0);
      trails
          .receiptsOf(group)
          .forEach(
              (key, receipts) ->
                  check(
                      receipts,
                      keys.get(key),
                      (missed, time) ->
                          retention.mayHaveExpired(missed, began)
                              || skips.stream().anyMatch(each -> isSkipped(each, missed, time))));
    }
  }

  private void check(List<Receipt> receipts, @Nullable Forerunners forerunners, Excuse excuse) {
    if (forerunners == null) {
      return;
    }
    Set<Fate> had = receipts.stream().map(Receipt::fate).collect(Collectors.toSet());
    Receipt before = null;
    for (Receipt receipt : receipts) {
      Sent record = receipt.fate();
      if (before != null
          && before.member() == receipt.member()
          && goesBack(before.fate(), record)) {
        findings.breach(
            Promise.NO_REPLAY, "%s got %s after %s", receipt.holder(), record, before.fate());
      }
      for (Sent missed : forerunners.of(record)) {
        if (missed.isDeleted()
            && !had.contains(missed)
            && !excuse.covers(missed, receipt.polledNanos())) {
          findings.breach(
              Promise.NO_GAPS, "%s got %s without %s", receipt.holder(), record, missed);
        }
      }
      before = receipt;
    }
  }

  private void checkResume(Open open, Receipt first) {
    Sent record = first.fate();
    List<Receipt> behind = trails.behind(open, record.event().key());
    if (record.isDeleted()
        && behind.stream()
            .map(Receipt::fate)
            .anyMatch(had -> had.index() == record.index() || goesBack(had, record))) {
      findings.breach(Promise.NO_REPLAY, "%s got %s, which lies behind it", open, record);
    }
  }

  private static boolean goesBack(Sent before, Sent record) {
    return record.isDeleted() && (before.isStored() || record.isSurelyBefore(before));
  }

  /** A reader inherits what was received or skipped before its cursor was saved. */
  private boolean isExcused(Open reader, Sent missed, long now) {
    long time = now;
    for (Open open = reader; open != null; open = trails.parentOf(open)) {
      Skips skips = trails.skipsOf(open.call().client());
      if (isSkipped(skips, missed, time)) {
        return true;
      }
      if (open.beginning() instanceof Beginning.Earliest) {
        return retention.mayHaveExpired(missed, Math.min(time, skips.firstPage()));
      }
      if (!(open.beginning() instanceof Beginning.Saved(Mark cursor))) {
        return missed.offeredNanos() <= open.call().returned();
      }
      if (trails.of(cursor.client()).behind(cursor, missed.event().key()).stream()
          .anyMatch(receipt -> receipt.fate().index() == missed.index())) {
        return true;
      }
      time = cursor.issued();
    }
    return missed.offeredNanos() <= time; // The cursor was a member's.
  }

  private boolean isSkipped(Skips skips, Sent missed, long time) {
    boolean skipped =
        skips.excuse(missed.offeredNanos(), time) && retention.mayHaveExpired(missed, time);
    if (skipped) {
      findings.reach(HardCase.SKIPPED_EXPIRED);
    }
    return skipped;
  }
}
