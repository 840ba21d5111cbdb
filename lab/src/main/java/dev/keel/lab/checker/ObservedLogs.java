package dev.keel.lab.checker;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Identify;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.Operation.Receiving;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every record that was sent, by key, and where the audit found it. */
final class ObservedLogs {
  private final Map<AppRecord, SentRecord> records = new HashMap<>();
  private final Map<TopicKey, ObservedLog> logs = new LinkedHashMap<>();
  private final Map<String, List<ObservedLog>> topics = new HashMap<>();
  private final Map<String, Integer> producers = new HashMap<>();

  ObservedLogs(History history, FaultTimeline faults, VerdictBuilder findings) {
    Map<AppRecord, List<CallRecord>> attempts = new LinkedHashMap<>();
    history
        .all(Produce.class)
        .sorted(Comparator.comparingLong(produce -> produce.call().invoked()))
        .forEach(
            produce ->
                attempts
                    .computeIfAbsent(produce.event(), event -> new ArrayList<>(1))
                    .add(produce.call()));
    attempts.entrySet().stream()
        .sorted(Comparator.comparingLong(each -> SentRecord.offered(each.getValue())))
        .forEach(each -> add(each.getKey(), each.getValue(), findings));
    history.all(Receiving.class).forEach(page -> take(page, findings));
    history.all(Identify.class).forEach(this::stamp);
    long firstWrongClockNanos = faults.firstWrongClockNanos();
    boolean twoWrongClocks = faults.hadTwoWrongClocks(Long.MIN_VALUE, Long.MAX_VALUE);
    for (List<ObservedLog> topic : topics.values()) {
      var contradictions =
          new TimestampContradictions(
              topic.stream().flatMap(log -> log.sent().stream()).toList(),
              firstWrongClockNanos,
              twoWrongClocks);
      topic.forEach(log -> log.close(contradictions));
    }
  }

  Collection<ObservedLog> all() {
    return logs.values();
  }

  List<ObservedLog> ofTopic(String topic) {
    return topics.getOrDefault(topic, List.of());
  }

  ObservedLog of(TopicKey key) {
    return requireNonNull(logs.get(key));
  }

  /** Null if nobody sent it. */
  @Nullable SentRecord find(AppRecord event) {
    return records.get(event);
  }

  private void add(AppRecord event, List<CallRecord> attempts, VerdictBuilder findings) {
    ObservedLog log = logs.computeIfAbsent(event.key(), this::newLog);
    SentRecord record = new SentRecord(log, event, attempts, this::numberOf);
    log.add(record);
    records.put(event, record);
    if (attempts.size() > 1 && !attempts.getFirst().isRefused()) {
      findings.reach(CoverageCase.RESENT_PRODUCE);
    }
  }

  private void take(Receiving page, VerdictBuilder findings) {
    for (AppRecord event : page.events()) {
      SentRecord record = find(event);
      if (record == null) {
        findings.breach(Promise.NO_INVENTION, "%s got %s, which nobody sent", page.call(), event);
        continue;
      }
      record.see(page.call().returned());
      if (page instanceof Audit) {
        of(event.key()).audit(record, findings);
      }
    }
  }

  private void stamp(Identify told) {
    SentRecord record = find(told.event());
    if (record != null) {
      record.stamp(told.timestampMillis());
    }
  }

  private ObservedLog newLog(TopicKey key) {
    ObservedLog log = new ObservedLog(key);
    topics.computeIfAbsent(key.topic(), topic -> new ArrayList<>()).add(log);
    return log;
  }

  private int numberOf(String producer) {
    return producers.computeIfAbsent(producer, unused -> producers.size());
  }
}
