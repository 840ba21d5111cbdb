package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Identify;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;

/** Nothing is lost, invented, stored twice or stored out of order, and each record has one id. */
record RecordPromises(History history, Logs logs, Weather weather, Findings findings) {
  private static final long JUST_BEFORE = Duration.ofSeconds(1).toNanos();

  void check() {
    for (Log log : logs.all()) {
      log.check(findings);
      checkOrderOfAcknowledgments(log);
      log.sent().forEach(this::count);
    }
    checkIds();
  }

  /** A producer is told of a key's records in the order in which they lie. */
  private void checkOrderOfAcknowledgments(Log log) {
    Map<Integer, Sent> latest = new HashMap<>();
    for (Sent record : log.stored()) {
      Sent before = record.isAcknowledged() ? latest.put(record.producer(), record) : null;
      if (before != null && record.acknowledgedNanos() < before.acknowledgedNanos()) {
        findings.breach(Promise.ACKNOWLEDGMENT_ORDER, "%s lies before %s", before, record);
      }
    }
  }

  private void checkIds() {
    Map<Event, Identify> byEvent = new HashMap<>();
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

  private void count(Sent record) {
    if (record.isRefused()) {
      findings.reach(HardCase.REFUSED_PRODUCE);
    } else if (record.isDeleted()) {
      findings.reach(HardCase.DELETED_RECORD);
    } else if (!record.isAcknowledged()) {
      findings.reach(
          record.isStored() ? HardCase.UNKNOWN_PRODUCE_STORED : HardCase.UNKNOWN_PRODUCE_DROPPED);
    } else if (record.isStored()) {
      findings.reach(HardCase.ACKNOWLEDGED_PRODUCE);
      countIfSoonAfter(record, weather.diskHarms(), HardCase.ACKNOWLEDGED_BEFORE_DISK_HARM);
      countIfSoonAfter(record, weather.powerCuts(), HardCase.ACKNOWLEDGED_BEFORE_POWER_CUT);
    }
  }

  private void countIfSoonAfter(Sent record, NavigableSet<Long> times, HardCase hardCase) {
    Long next = times.ceiling(record.acknowledgedNanos());
    if (next != null && next - record.acknowledgedNanos() <= JUST_BEFORE) {
      findings.reach(hardCase);
    }
  }
}
