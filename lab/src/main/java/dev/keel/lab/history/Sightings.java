package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Operation.InGroup;
import dev.keel.lab.rules.Fate;
import dev.keel.protocol.group.FencingToken;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When clients saw each term and generation of each group. */
final class Sightings {
  /** The terms of one group, or its generations. */
  static final class Series {
    private final NavigableMap<Long, Long> firstSeen = new TreeMap<>();
    private final Map<Long, Long> lastConfirmed = new HashMap<>();

    /** When a higher number was first seen, or {@link Fate#NEVER}. */
    long staleSince(long number) {
      Map.Entry<Long, Long> higher = firstSeen.higherEntry(number);
      return higher == null ? Fate.NEVER : higher.getValue();
    }

    /** When the last call began that a coordinator took with this number. */
    long lastConfirmed(long number) {
      return lastConfirmed.getOrDefault(number, Long.MIN_VALUE);
    }

    /** Whether a number was seen before a call, and was still current after it. */
    boolean wasCurrentThroughout(long number, Call call) {
      return staleSince(number - 1) < call.invoked() && call.returned() < lastConfirmed(number);
    }

    private void see(long number, Call call) {
      firstSeen.merge(number, call.returned(), Math::min);
    }

    private void confirm(long number, Call call) {
      see(number, call);
      lastConfirmed.merge(number, call.invoked(), Math::max);
    }

    /** A number has been reached as soon as any higher one has. */
    private void close() {
      long earliest = Fate.NEVER;
      for (Map.Entry<Long, Long> seen : firstSeen.descendingMap().entrySet()) {
        earliest = Math.min(earliest, seen.getValue());
        seen.setValue(earliest);
      }
    }
  }

  private final Map<String, Series> terms = new HashMap<>();
  private final Map<String, Series> generations = new HashMap<>();

  Sightings(History history) {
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

  /** When a later term or generation was first seen, or {@link Fate#NEVER}. */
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
