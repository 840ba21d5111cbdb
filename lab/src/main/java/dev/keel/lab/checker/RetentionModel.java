package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Retain;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which records may rightly be gone, and from when. */
final class RetentionModel {
  /** More than a broker adds to a record, even to one that is alone in its batch. */
  private static final int MOST_OVERHEAD_BYTES = 256;

  private final ObservedLogs logs;
  private final FaultTimeline faultTimeline;
  private final Map<String, List<Retain>> limits;
  private final List<Retain> liftings;
  private final Deletions deletions;
  private final Map<String, Long> keptBytes = new HashMap<>();
  private final long audited;

  RetentionModel(History history, ObservedLogs logs, FaultTimeline faultTimeline) {
    this.logs = logs;
    this.faultTimeline = faultTimeline;
    this.limits =
        history
            .tried(Retain.class)
            .filter(retain -> retain.millis() > 0 || retain.bytes() > 0)
            .collect(Collectors.groupingBy(Retain::topic));
    this.liftings =
        history
            .ok(Retain.class)
            .filter(retain -> retain.millis() == 0 && retain.bytes() == 0)
            .toList();
    this.audited =
        history.all(Audit.class).mapToLong(audit -> audit.call().returned()).max().orElse(0);
    this.deletions = history.topicDeletions();
  }

  /** Marks what the audit need not have found: all of a deleted topic, or a key's oldest. */
  void excuseWhatIsGone() {
    for (ObservedLog log : logs.all()) {
      String topic = log.key().topic();
      log.sent().stream()
          .filter(
              record ->
                  !record.isStored()
                      && deletions.mayLieBetween(topic, record.offeredNanos(), RecordOutcome.NEVER))
          .forEach(SentRecord::delete);
      if (limits.containsKey(topic)) {
        excuseOldest(log);
      }
    }
  }

  /** Whether retention may have taken, by a time, a record of the topic that is still wanted. */
  boolean mayHaveExpired(String topic, long time, Predicate<SentRecord> wanted) {
    return limits.containsKey(topic)
        && logs.ofTopic(topic).stream()
            .flatMap(log -> log.sent().stream())
            .anyMatch(
                record ->
                    record.isDeleted()
                        && !record.isRefused()
                        && wanted.test(record)
                        && mayHaveExpired(record, time));
  }

  boolean mayHaveExpired(SentRecord record, long time) {
    return limits.getOrDefault(record.event().key().topic(), List.of()).stream()
        .filter(limit -> limit.call().invoked() <= time)
        .anyMatch(limit -> mayHaveTaken(record, limit, Math.min(time, liftedAt(limit))));
  }

  private boolean mayHaveTaken(SentRecord record, Retain limit, long time) {
    return record.offeredNanos() <= time && (isOldEnough(record, limit, time) || mayBeFull(limit));
  }

  /** Nothing is deleted once a call that switches retention off has been answered. */
  private long liftedAt(Retain limit) {
    return liftings.stream()
        .filter(
            lifting ->
                lifting.topic().equals(limit.topic())
                    && limit.call().returned() < lifting.call().invoked())
        .mapToLong(lifting -> lifting.call().returned())
        .min()
        .orElse(RecordOutcome.NEVER);
  }

  private void excuseOldest(ObservedLog log) {
    SentRecord firstKnown =
        log.stored().stream().min(Comparator.comparingLong(SentRecord::knownNanos)).orElse(null);
    Map<Integer, SentRecord> firstOfProducer = new HashMap<>();
    log.stored().stream()
        .filter(SentRecord::isAcknowledged)
        .forEach(kept -> firstOfProducer.putIfAbsent(kept.producer(), kept));
    for (SentRecord record : log.sent()) {
      boolean followsWhatIsKept =
          Stream.of(firstKnown, firstOfProducer.get(record.producer()))
              .anyMatch(kept -> kept != null && kept.isSurelyBefore(record));
      if (!record.isStored() && !followsWhatIsKept && mayHaveExpired(record, audited)) {
        record.delete();
      }
    }
  }

  private boolean isOldEnough(SentRecord record, Retain limit, long time) {
    return limit.millis() > 0
        && (time - record.offeredNanos() >= Duration.ofMillis(limit.millis()).toNanos()
            || faultTimeline.hadTwoWrongClocks(record.offeredNanos(), time));
  }

  /** A limit on size alone leaves at least that much for the audit to find. */
  private boolean mayBeFull(Retain limit) {
    String topic = limit.topic();
    return limit.bytes() > 0
        && (deletions.mayLieBetween(topic, Long.MIN_VALUE, RecordOutcome.NEVER)
            || limits.getOrDefault(topic, List.of()).stream().anyMatch(any -> any.millis() > 0)
            || keptBytes.computeIfAbsent(topic, this::mostBytesKept) >= limit.bytes());
  }

  private long mostBytesKept(String topic) {
    return logs.ofTopic(topic).stream()
        .flatMap(log -> log.stored().stream())
        .mapToLong(record -> record.event().bytes() + MOST_OVERHEAD_BYTES)
        .sum();
  }
}
