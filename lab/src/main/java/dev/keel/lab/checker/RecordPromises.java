package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Identify;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;

/** Nothing is lost, invented, stored twice or stored out of order, and each record has one id. */
record RecordPromises(
    History history, ObservedLogs logs, FaultTimeline faultTimeline, VerdictBuilder findings) {
  private static final long JUST_BEFORE = Duration.ofSeconds(1).toNanos();

  void check() {
    for (ObservedLog log : logs.all()) {
      log.check(findings);
      checkOrderOfAcknowledgments(log);
      log.sent().forEach(this::count);
    }
    checkIds();
  }

  /** A producer is told of a key's records in the order in which they lie. */
  private void checkOrderOfAcknowledgments(ObservedLog log) {
    Map<Integer, SentRecord> latest = new HashMap<>();
    for (SentRecord record : log.stored()) {
      SentRecord before = record.isAcknowledged() ? latest.put(record.producer(), record) : null;
      if (before != null && record.acknowledgedNanos() < before.acknowledgedNanos()) {
        findings.breach(Promise.ACKNOWLEDGMENT_ORDER, "%s lies before %s", before, record);
      }
    }
  }

  private void checkIds() {
    Map<AppRecord, Identify> byEvent = new HashMap<>();
    Map<String, Identify> byId = new HashMap<>();
    history
        .all(Identify.class)
        .forEach(
            told -> {
              checkSame(told, byEvent.computeIfAbsent(told.event(), event -> told));
              checkSame(told, byId.computeIfAbsent(told.id(), id -> told));
            });
  }

  private void checkSame(Identify told, Identify first) {
    if (!told.event().equals(first.event())
        || !told.id().equals(first.id())
        || told.timestampMillis() != first.timestampMillis()) {
      findings.breach(Promise.ONE_ID, "%s contradicts %s", told, first);
    }
  }

  private void count(SentRecord record) {
    if (record.isRefused()) {
      findings.reach(CoverageCase.REFUSED_PRODUCE);
    } else if (record.isDeleted()) {
      findings.reach(CoverageCase.DELETED_RECORD);
    } else if (!record.isAcknowledged()) {
      findings.reach(
          record.isStored()
              ? CoverageCase.UNKNOWN_PRODUCE_STORED
              : CoverageCase.UNKNOWN_PRODUCE_DROPPED);
    } else if (record.isStored()) {
      findings.reach(CoverageCase.ACKNOWLEDGED_PRODUCE);
      countIfSoonAfter(
          record, faultTimeline.diskFaults(), CoverageCase.ACKNOWLEDGED_BEFORE_DISK_HARM);
      countIfSoonAfter(
          record, faultTimeline.powerCuts(), CoverageCase.ACKNOWLEDGED_BEFORE_POWER_CUT);
    }
  }

  private void countIfSoonAfter(
      SentRecord record, NavigableSet<Long> times, CoverageCase coverageCase) {
    Long next = times.ceiling(record.acknowledgedNanos());
    if (next != null && next - record.acknowledgedNanos() <= JUST_BEFORE) {
      findings.reach(coverageCase);
    }
  }
}
