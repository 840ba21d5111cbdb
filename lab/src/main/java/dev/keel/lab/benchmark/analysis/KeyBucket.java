package dev.keel.lab.benchmark.analysis;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.benchmark.analysis.TraceLayout.Rows;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.checker.rules.ReadingCheck;
import dev.keel.lab.checker.rules.RuleContext;
import dev.keel.lab.checker.rules.ViolationKind;
import dev.keel.protocol.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins one bucket's rows to the schedule, and has each of its keys checked. */
final class KeyBucket implements RuleContext {
  private static final int LEAST_DELIVERIES_AT_ONCE = 1_000_000;

  // Upper estimates, with the lists and arrays that refer to them.
  private static final int EVENT_BYTES = 200;
  private static final int DELIVERY_BYTES = 100;

  private static final List<CallResult> ANSWERS = List.of(CallResult.values());

  private final AnalysisContext run;
  private final int number;
  private final LatencyAccumulator accumulator;
  private final Map<Long, KeyEvents> keys = new LinkedHashMap<>();
  private final List<ScheduledEvent> events = new ArrayList<>();
  private long[] ids = new long[0];

  /** Whether the key being checked is of a topic that the audit could not read. */
  private boolean auditFellShort;

  KeyBucket(AnalysisContext run, int number, LatencyAccumulator accumulator) {
    this.run = run;
    this.number = number;
    this.accumulator = accumulator;
  }

  @Override
  public boolean precedes(long firstNanos, long secondNanos) {
    return firstNanos != LatencyHistogram.NEVER && firstNanos + run.clockErrorNanos() < secondNanos;
  }

  @Override
  public void report(ViolationKind kind, Supplier<String> evidence) {
    boolean missing = kind == ViolationKind.LOST || kind == ViolationKind.VANISHED;
    accumulator.breaches.add(missing && auditFellShort ? ViolationKind.UNREADABLE : kind, evidence);
  }

  /** How much memory {@link #judge} may take. */
  long bytes() {
    long scheduled = rows(Rows.SCHEDULED);
    return scheduled * EVENT_BYTES
        + Math.min(rows(Rows.DELIVERED), LEAST_DELIVERIES_AT_ONCE + scheduled) * DELIVERY_BYTES;
  }

  void judge() {
    read(Rows.SCHEDULED, this::scheduled);
    ids = events.stream().mapToLong(event -> event.id).toArray();
    read(Rows.SENT, this::sent);
    read(Rows.AUDITED, this::audited);
    Set<Integer> unreadable = new HashSet<>();
    read(Rows.UNREADABLE, row -> unreadable.add(row.nextInt()));
    // A hot key with many readers is judged a few subscriptions at a time, and at least one.
    int passes = (int) (rows(Rows.DELIVERED) / Math.max(LEAST_DELIVERIES_AT_ONCE, ids.length)) + 1;
    for (int pass = 0; pass < passes; pass++) {
      judgeReadings(pass, passes);
    }
    for (KeyEvents key : keys.values()) {
      auditFellShort = unreadable.contains(key.topic);
      key.check(this);
      key.sent().forEach(accumulator::event);
    }
  }

  private void judgeReadings(int pass, int passes) {
    IntPredicate isItsTurn = subscription -> Math.floorMod(subscription, passes) == pass;
    read(Rows.DELIVERED, row -> delivered(row, isItsTurn));
    for (KeyEvents key : keys.values()) {
      for (int each = run.subscriptions().first(key.topic);
          each < run.subscriptions().end(key.topic);
          each++) {
        if (isItsTurn.test(each)) {
          List<EventDelivery> eventDeliveries =
              Objects.requireNonNullElseGet(key.eventDeliveries.remove(each), ArrayList::new);
          eventDeliveries.sort(EventDelivery.AS_READ);
          new ReadingCheck(key, eventDeliveries, this).checkFrom(0);
          accumulator.reading(key, each, eventDeliveries);
        }
      }
    }
  }

  private void scheduled(TraceBlock.Numbers row) {
    long id = row.next();
    int topic = row.nextInt();
    int keyNumber = row.nextInt();
    KeyEvents key =
        keys.computeIfAbsent(
            (long) topic * run.population().workload().keysPerTopic() + keyNumber,
            unused -> new KeyEvents(topic, keyNumber));
    ScheduledEvent event = new ScheduledEvent(id, key, row.nextInt(), row.next());
    key.add(event);
    events.add(event);
  }

  private void sent(TraceBlock.Numbers row) {
    ScheduledEvent event = find(Name.read(row));
    Invariant.check(
        event != null && !event.answered, "the generator sends what is scheduled, once");
    long offeredNanos = row.next();
    Invariant.check(
        offeredNanos >= requireNonNull(event).intendedNanos, "the generator offers no event early");
    accumulator.lag(event, row.next());
    long answeredNanos = offeredNanos + row.next();
    event.answered = true;
    event.offer(offeredNanos);
    switch (ANSWERS.get(row.nextInt())) {
      case OK -> event.acknowledge(answeredNanos);
      case REFUSED -> event.refuse();
      case UNKNOWN -> {}
    }
  }

  private void audited(TraceBlock.Numbers row) {
    Name name = Name.read(row);
    ScheduledEvent event = find(name);
    if (event == null) {
      report(ViolationKind.INVENTED, () -> name + " is stored, but was never scheduled");
    } else {
      event.key.audit(event, this);
    }
  }

  private void delivered(TraceBlock.Numbers row, IntPredicate isItsTurn) {
    Name name = Name.read(row);
    int member = row.nextInt();
    int life = row.nextInt();
    long ordinal = row.next();
    long generation = row.next();
    long polledNanos = row.next();
    long heldNanos = polledNanos + row.next();
    int group = run.population().members().get(member).group();
    int subscription = run.subscriptions().find(name.topic(), group);
    if (!isItsTurn.test(subscription)) {
      return;
    }
    ScheduledEvent event = find(name);
    if (event == null || subscription < 0) {
      report(
          ViolationKind.INVENTED,
          () -> name + " reached group " + group + ", for which no such event was scheduled");
      return;
    }
    event.see(polledNanos);
    event
        .key
        .eventDeliveries
        .computeIfAbsent(subscription, unused -> new ArrayList<>())
        .add(
            new EventDelivery(
                event,
                member,
                life,
                ordinal,
                generation,
                polledNanos,
                heldNanos,
                run.commits().cover(member, life, ordinal)));
  }

  /** The event, if the schedule has it under that topic and key. */
  private @Nullable ScheduledEvent find(Name name) {
    int index = Arrays.binarySearch(ids, name.id());
    ScheduledEvent event = index < 0 ? null : events.get(index);
    return event != null && event.key.topic == name.topic() && event.key.number == name.key()
        ? event
        : null;
  }

  private long rows(Rows kind) {
    return run.traces().rows(run.layout().stream(kind, number));
  }

  private void read(Rows kind, Consumer<TraceBlock.Numbers> reader) {
    run.traces().read(run.layout().stream(kind, number), reader);
  }

  /** What a row claims to be about. */
  private record Name(long id, int topic, int key) {
    static Name read(TraceBlock.Numbers row) {
      return new Name(row.next(), row.nextInt(), row.nextInt());
    }

    @Override
    public String toString() {
      return "event " + id + " (topic " + topic + ", key " + key + ")";
    }
  }
}
