package dev.keel.lab.checker.rules;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One key's records, and the rules that hold its audit against what clients were told. */
public class KeyLog<F extends RecordOutcome> {
  private final List<F> sent = new ArrayList<>();
  private final List<F> stored = new ArrayList<>();

  /** In the order of their sending. */
  public final List<F> sent() {
    return sent;
  }

  /** As audited, without second copies. A position is the length of a prefix of these. */
  public final List<F> stored() {
    return stored;
  }

  public final void add(F record) {
    sent.add(record);
  }

  /** Takes the next record that the audit found. */
  public final void audit(F record, RuleContext context) {
    if (record.isStored()) {
      context.report(ViolationKind.STORED_TWICE, () -> record + " is stored again");
    } else {
      record.storeAt(stored.size());
      stored.add(record);
    }
  }

  public final void check(RuleContext context) {
    sent.forEach(record -> checkPresence(record, context));
    checkOrderOfEachProducer(context);
    checkOrderInTime(context);
  }

  private static void checkPresence(RecordOutcome record, RuleContext context) {
    boolean missing = !record.isStored() && !record.isDeleted();
    boolean seen = record.seenNanos() != RecordOutcome.NEVER;
    if (missing && record.isAcknowledged()) {
      context.report(
          ViolationKind.LOST, () -> record + " was acknowledged, but is not in the audit");
    }
    if (missing && seen) {
      context.report(
          ViolationKind.VANISHED, () -> record + " was delivered, but is not in the audit");
    }
    if (record.isRefused() && (record.isStored() || seen)) {
      context.report(ViolationKind.INVENTED, () -> record + " was refused, but was stored");
    }
    if (context.precedes(record.seenNanos(), record.offeredNanos())) {
      context.report(ViolationKind.INVENTED, () -> record + " was delivered before it was offered");
    }
  }

  /** Only for those that were acknowledged: a record of unknown outcome may land at any time. */
  private void checkOrderOfEachProducer(RuleContext context) {
    Map<Integer, F> latestOfProducer = new HashMap<>();
    for (F record : stored) {
      if (record.isAcknowledged()) {
        F latest =
            latestOfProducer.merge(
                record.producer(), record, (a, b) -> a.index() > b.index() ? a : b);
        if (latest.index() != record.index()) {
          context.report(
              ViolationKind.LOG_OUT_OF_ORDER,
              () -> record + " is stored behind " + latest + ", which its producer sent later");
        }
      }
    }
  }

  /** What was acknowledged or delivered before another record was offered comes first. */
  private void checkOrderInTime(RuleContext context) {
    F lastOffered = null;
    for (F record : stored) {
      F ahead = lastOffered;
      if (ahead == null || record.offeredNanos() > ahead.offeredNanos()) {
        lastOffered = record;
      } else if (context.precedes(record.knownNanos(), ahead.offeredNanos())) {
        context.report(
            ViolationKind.LOG_OUT_OF_ORDER,
            () ->
                record + " is stored behind " + ahead + ", offered once it was known to be stored");
      }
    }
  }
}
