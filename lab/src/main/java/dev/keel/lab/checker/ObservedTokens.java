package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.rules.RecordOutcome;
import dev.keel.protocol.group.FencingToken;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When clients saw each term and generation of each group. */
final class ObservedTokens {
  /** The terms of one group, or its generations. */
  static final class Series {
    private final NavigableMap<Long, Long> firstSeen = new TreeMap<>();
    private final Map<Long, Long> lastConfirmed = new HashMap<>();

    /** When a higher number was first seen, or {@link RecordOutcome#NEVER}. */
    long staleSince(long number) {
      Map.Entry<Long, Long> higher = firstSeen.higherEntry(number);
      return higher == null ? RecordOutcome.NEVER : higher.getValue();
    }

    /** When the last call began that a coordinator took with this number. */
    long lastConfirmed(long number) {
      return lastConfirmed.getOrDefault(number, Long.MIN_VALUE);
    }

    /** Whether a number was seen before a call, and was still current after it. */
    boolean wasCurrentThroughout(long number, CallRecord call) {
      return staleSince(number - 1) < call.invoked() && call.returned() < lastConfirmed(number);
    }

    private void see(long number, CallRecord call) {
      firstSeen.merge(number, call.returned(), Math::min);
    }

    private void confirm(long number, CallRecord call) {
      see(number, call);
      lastConfirmed.merge(number, call.invoked(), Math::max);
    }

    /** A number has been reached as soon as any higher one has. */
    private void close() {
      long earliest = RecordOutcome.NEVER;
      for (Map.Entry<Long, Long> seen : firstSeen.descendingMap().entrySet()) {
        earliest = Math.min(earliest, seen.getValue());
        seen.setValue(earliest);
      }
    }
  }

  private final Map<String, Series> terms = new HashMap<>();
  private final Map<String, Series> generations = new HashMap<>();

  ObservedTokens(History history) {
    history.ok(InGroup.class).forEach(this::add);
    terms.values().forEach(Series::close);
    generations.values().forEach(Series::close);
  }

  Series terms(String group) {
    return terms.computeIfAbsent(group, unused -> new Series());
  }

  Series generations(String group) {
    return generations.computeIfAbsent(group, unused -> new Series());
  }

  /** When a later term or generation was first seen, or {@link RecordOutcome#NEVER}. */
  long staleSince(String group, FencingToken token) {
    return Math.min(
        terms(group).staleSince(token.term().value()),
        generations(group).staleSince(token.generation().value()));
  }

  private void add(InGroup operation) {
    FencingToken token = operation.token();
    if (token != null) {
      terms(operation.group()).confirm(token.term().value(), operation.call());
      generations(operation.group()).confirm(token.generation().value(), operation.call());
    } else if (operation instanceof Fetch fetch) {
      generations(fetch.group()).see(fetch.generation().value(), fetch.call());
    }
  }
}
