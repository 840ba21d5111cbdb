package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Ask;
import dev.keel.lab.history.Operation.Fenced;
import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Operation.InGroup;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.Token;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When any client first saw each term and generation of one group. */
final class Sightings {
  static final long NEVER = Long.MAX_VALUE;

  private final NavigableMap<Long, Long> terms = new TreeMap<>();
  private final NavigableMap<Long, Long> generations = new TreeMap<>();

  /** Takes note of an operation that was ok. */
  void add(InGroup operation) {
    long time = operation.call().returned();
    if (operation instanceof Ask ask && ask.answer() != null) {
      add(ask.answer().token(), time);
    } else if (operation instanceof Fenced fenced && fenced.token() != null) {
      add(fenced.token(), time);
    } else if (operation instanceof Fetch fetch) {
      generations.merge(fetch.generation().value(), time, Math::min);
    }
  }

  /** When a later term or generation was first seen, or {@link #NEVER}. */
  long staleSince(Token token) {
    return Math.min(staleSince(token.term()), firstAbove(token.generation().value(), generations));
  }

  long staleSince(Term term) {
    return firstAbove(term.value(), terms);
  }

  private void add(Token token, long time) {
    terms.merge(token.term().value(), time, Math::min);
    generations.merge(token.generation().value(), time, Math::min);
  }

  private static long firstAbove(long number, NavigableMap<Long, Long> times) {
    return times.tailMap(number, false).values().stream().reduce(NEVER, Math::min);
  }
}
