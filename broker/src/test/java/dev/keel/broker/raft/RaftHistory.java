package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** All that one group's replicas have done, checked against the contract as it happens. */
final class RaftHistory {
  private final List<Long> applied = new ArrayList<>();
  private final Set<Long> appliedOrRefused = new HashSet<>();
  private final NavigableMap<Long, DiskId> leaders = new TreeMap<>();
  private long commands;
  private int acknowledged;

  /** The history of a recovered group, which may lack what this has, but repeats no id or term. */
  RaftHistory afterRecovery() {
    RaftHistory next = new RaftHistory();
    next.leaders.putAll(leaders);
    next.commands = commands + 1_000_000;
    return next;
  }

  long nextId() {
    return ++commands;
  }

  void led(Term term, DiskId leader) {
    check(leaders.put(term.value(), leader) == null, "a term has one leadership");
  }

  /** Who has led, in order of term. */
  List<DiskId> leaders() {
    return List.copyOf(leaders.values());
  }

  Term latestTerm() {
    return new Term(leaders.lastKey());
  }

  void applied(int place, long id) {
    if (place == applied.size()) {
      check(appliedOrRefused.add(id), "a note is applied once, and never after it was refused");
      applied.add(id);
    }
    check(applied.get(place) == id, "all replicas apply the same notes in the same order");
  }

  void answered(long id, Result<Integer> result) {
    switch (result) {
      case Result.Ok<Integer>(Integer count) -> {
        check(applied.get(count - 1) == id, "a note is answered with its own result");
        acknowledged = Math.max(acknowledged, count);
      }
      case Result.Failed<Integer>(Failure failure) ->
          check(!failure.isRefusal() || appliedOrRefused.add(id), "a refused note had no effect");
    }
  }

  /** How long the list was when its last acknowledged command was added. */
  int acknowledged() {
    return acknowledged;
  }
}
