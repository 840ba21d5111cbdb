package dev.keel.lab.history;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.history.Operation.Audit;
import dev.keel.lab.history.Operation.Identify;
import dev.keel.lab.history.Operation.Produce;
import dev.keel.lab.history.Operation.Receiving;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every record that was sent, by key, and where the audit found it. */
final class Logs {
  private final Map<Event, Sent> records = new HashMap<>();
  private final Map<Key, Log> logs = new LinkedHashMap<>();
  private final Map<String, List<Log>> topics = new HashMap<>();
  private final Map<String, Integer> producers = new HashMap<>();

  Logs(History history, Findings findings) {
    Map<Event, List<Call>> attempts = new LinkedHashMap<>();
    history
        .all(Produce.class)
        .sorted(Comparator.comparingLong(produce -> produce.call().invoked()))
        .forEach(
            produce ->
                attempts
                    .computeIfAbsent(produce.event(), event -> new ArrayList<>(1))
                    .add(produce.call()));
    attempts.entrySet().stream()
        .sorted(Comparator.comparingLong(each -> Sent.offered(each.getValue())))
        .forEach(each -> add(each.getKey(), each.getValue(), findings));
    history.all(Receiving.class).forEach(page -> take(page, findings));
    history.all(Identify.class).forEach(this::stamp);
    all().forEach(Log::close);
  }

  Collection<Log> all() {
    return logs.values();
  }

  List<Log> ofTopic(String topic) {
    return topics.getOrDefault(topic, List.of());
  }

  Log of(Key key) {
    return requireNonNull(logs.get(key));
  }

  /** Null if nobody sent it. */
  @Nullable Sent find(Event event) {
    return records.get(event);
  }

  private void add(Event event, List<Call> attempts, Findings findings) {
    Log log = logs.computeIfAbsent(event.key(), this::newLog);
    Sent record = new Sent(log, event, attempts, this::numberOf);
    log.add(record);
    records.put(event, record);
    if (attempts.size() > 1 && !attempts.getFirst().isRefused()) {
      findings.reach(HardCase.RESENT_PRODUCE);
    }
  }

  private void take(Receiving page, Findings findings) {
    for (Event event : page.events()) {
      Sent record = find(event);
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
    Sent record = find(told.event());
    if (record != null) {
      record.stamp(told.timestampMillis());
    }
  }

  private Log newLog(Key key) {
    Log log = new Log(key);
    topics.computeIfAbsent(key.topic(), topic -> new ArrayList<>()).add(log);
    return log;
  }

  private int numberOf(String producer) {
    return producers.computeIfAbsent(producer, unused -> producers.size());
  }
}
