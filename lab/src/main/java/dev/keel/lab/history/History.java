package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Audit;
import dev.keel.lab.history.Operation.Commit;
import dev.keel.lab.history.Operation.Produce;
import dev.keel.lab.history.Operation.Receiving;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The operations of one finished run, and the ways in which the checks look them up. */
public final class History {
  private final List<Operation> operations;
  private final Map<Event, Call> produces = new HashMap<>();
  private final Map<Key, List<Event>> logs = new LinkedHashMap<>();
  private final Map<Event, Integer> indexes = new HashMap<>();
  private final Map<String, Trail> trails = new LinkedHashMap<>();

  public History(List<Operation> operations) {
    this.operations = List.copyOf(operations);
    all(Produce.class).forEach(produce -> produces.put(produce.event(), produce.call()));
    all(Audit.class).flatMap(audit -> audit.events().stream()).forEach(this::append);
    all(Receiving.class).forEach(page -> trailOf(page.call().client()).add(page, indexes));
    all(Commit.class).forEach(commit -> trailOf(commit.call().client()).add(commit));
  }

  public List<Operation> operations() {
    return operations;
  }

  /** Checks every promise that a history can show. */
  public Verdict check() {
    Findings findings = new Findings();
    new RecordPromises(this, findings).check();
    new OrderPromises(this, findings).check();
    new ReaderPromises(this, findings).check();
    new CoordinatorPromises(this, findings).check();
    new FencingPromises(this, findings).check();
    new BillingPromises(this, findings).check();
    new AnswerPromises(this, findings).check();
    return findings.verdict();
  }

  public <T extends Operation> Stream<T> all(Class<T> kind) {
    return operations.stream().filter(kind::isInstance).map(kind::cast);
  }

  <T extends Operation> Stream<T> ok(Class<T> kind) {
    return all(kind).filter(operation -> operation.call().isOk());
  }

  Stream<Operation.Ask> answered() {
    return all(Operation.Ask.class).filter(ask -> ask.answer() != null);
  }

  Optional<Call> produceOf(Event event) {
    return Optional.ofNullable(produces.get(event));
  }

  boolean isStored(Event event) {
    return indexes.containsKey(event);
  }

  Set<Key> keys() {
    return logs.keySet();
  }

  /** A key's records as the audit found them. A position is the length of a prefix of these. */
  List<Event> logOf(Key key) {
    return logs.getOrDefault(key, List.of());
  }

  /** The position just after the last of a key's records whose produce passes a test. */
  int positionAfter(Key key, Predicate<Call> test) {
    List<Event> log = logOf(key);
    int position = log.size();
    while (position > 0 && produceOf(log.get(position - 1)).filter(test).isEmpty()) {
      position--;
    }
    return position;
  }

  Trail trailOf(String client) {
    return trails.computeIfAbsent(client, Trail::new);
  }

  private void append(Event event) {
    List<Event> log = logs.computeIfAbsent(event.key(), key -> new ArrayList<>());
    if (indexes.putIfAbsent(event, log.size()) == null) {
      log.add(event);
    }
  }
}
