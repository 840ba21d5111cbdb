package dev.keel.lab.checker;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Partition;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The smaller side of a partition refuses produces, commits and assignments. */
final class MinorityPromises {
  /** A side, and the time from which it must know that it has fewer than half of the brokers. */
  private record Side(int number, long brokers, long mustKnow) {}

  /** The first ok for a key or a group since it came to a side. */
  private record Turn(Side side, CallRecord call) {}

  private final History history;
  private final FaultTimeline faultTimeline;
  private final VerdictBuilder findings;
  private final NavigableMap<Long, List<Operation>> writes = new TreeMap<>();

  MinorityPromises(History history, FaultTimeline faultTimeline, VerdictBuilder findings) {
    this.history = history;
    this.faultTimeline = faultTimeline;
    this.findings = findings;
  }

  void check() {
    Set<String> confined =
        history
            .all(Partition.class)
            .flatMap(partition -> partition.sides().stream().flatMap(List::stream))
            .collect(Collectors.toSet());
    Map<String, Integer> committed = new HashMap<>();
    for (Operation operation : history.operations()) {
      if (confined.contains(operation.call().host()) && needsMajority(operation, committed)) {
        writes.computeIfAbsent(operation.call().invoked(), t -> new ArrayList<>(1)).add(operation);
      }
    }
    history.all(Partition.class).forEach(this::check);
  }

  /** A library need not ask anyone to commit what it has committed before. */
  private static boolean needsMajority(Operation operation, Map<String, Integer> committed) {
    if (operation instanceof Commit commit && commit.token() == null) {
      int before = committed.getOrDefault(commit.call().client(), 0);
      if (commit.call().isOk()) {
        committed.merge(commit.call().client(), commit.cursor().received(), Math::max);
      }
      return commit.cursor().received() > before;
    }
    return operation instanceof Produce
        || operation instanceof Commit
        || operation instanceof Join
        || (operation instanceof Ask ask && !ask.isDescription());
  }

  private void check(Partition partition) {
    Map<String, Side> sides = new HashMap<>();
    for (int i = 0; i < partition.sides().size(); i++) {
      Side side = sideOf(partition, i);
      partition.sides().get(i).forEach(name -> sides.put(name, side));
    }
    CallRecord cut = partition.call();
    Map<Object, List<Turn>> turns = new HashMap<>();
    for (List<Operation> together :
        writes.subMap(cut.invoked(), false, cut.returned(), true).values()) {
      for (Operation write : together) {
        Side side = sides.get(write.call().host());
        if (side != null && !write.call().isOk()) {
          count(write.call(), side);
        } else if (side != null && write.call().returned() < cut.returned()) {
          checkOk(write, side, partition);
          checkTurn(write, side, turns.computeIfAbsent(subjectOf(write), s -> new ArrayList<>()));
        }
      }
    }
  }

  private void checkOk(Operation write, Side side, Partition partition) {
    if (side.brokers() <= 1 || side.mustKnow() < write.call().invoked()) {
      findings.breach(Promise.MINORITY_REFUSES, "%s was taken during %s", write, partition);
    } else if (side.mustKnow() != RecordOutcome.NEVER) {
      findings.reach(CoverageCase.OK_BEFORE_MINORITY_KNEW);
    }
  }

  /** One key, or one group, may pass to another side, but cannot come back. */
  private void checkTurn(Operation write, Side side, List<Turn> turns) {
    if (turns.isEmpty()
        || (!turns.getLast().side().equals(side)
            && turns.getLast().call().precedes(write.call()))) {
      if (turns.stream().map(Turn::side).anyMatch(side::equals)) {
        findings.breach(Promise.MINORITY_REFUSES, "%s followed %s", write, turns.getLast());
      }
      turns.add(new Turn(side, write.call()));
    }
  }

  private static Object subjectOf(Operation write) {
    return write instanceof Produce produce ? produce.event().key() : ((InGroup) write).group();
  }

  private void count(CallRecord failed, Side side) {
    if (side.brokers() == 1) {
      findings.reach(CoverageCase.FAILED_AT_LONE_BROKER);
    }
    if (side.mustKnow() < failed.returned()) {
      findings.reach(CoverageCase.FAILED_IN_MINORITY);
    }
    if (failed.failedWith(ErrorCode.MINORITY)) {
      findings.reach(CoverageCase.TOLD_OF_MINORITY);
    }
  }

  /**
   * A broker that has lost its disk, or was away for seconds, may have been struck from the roster,
   * and so is not counted against a side. One whose clock is wrong cannot tell how long it has
   * been.
   */
  private Side sideOf(Partition partition, int number) {
    CallRecord cut = partition.call();
    List<String> own =
        partition.sides().get(number).stream().filter(faultTimeline::isBroker).toList();
    List<String> all =
        partition.sides().stream().flatMap(List::stream).filter(faultTimeline::isBroker).toList();
    if (all.isEmpty()) {
      throw new IllegalArgumentException("No broker that serves is named by " + partition + ".");
    }
    long against =
        all.stream().filter(other -> !own.contains(other) && !wasLost(other, cut)).count();
    long aware =
        faultTimeline
            .faults(cut.invoked(), cut.returned())
            .filter(fault -> fault.harm() == FaultEffect.CLOCK)
            .filter(fault -> fault.victims().stream().anyMatch(own::contains))
            .mapToLong(fault -> fault.call().returned())
            .reduce(cut.invoked(), Math::max);
    long mustKnow = aware + faultTimeline.deadlines().minority().toNanos();
    return new Side(number, own.size(), own.size() < against ? mustKnow : RecordOutcome.NEVER);
  }

  private boolean wasLost(String broker, CallRecord cut) {
    long settling = faultTimeline.deadlines().settling().toNanos();
    long lately = cut.invoked() - settling;
    long absence =
        faultsOf(broker, Long.MIN_VALUE, cut.invoked())
            .mapToLong(
                fault -> Math.min(fault.call().returned(), cut.invoked()) - fault.call().invoked())
            .sum();
    return faultsOf(broker, lately, lately)
        .anyMatch(fault -> fault.harm() == FaultEffect.DISK || absence >= settling);
  }

  private Stream<Operation.Fault> faultsOf(String broker, long from, long to) {
    return faultTimeline
        .faults(from, to)
        .filter(fault -> !fault.harm().isWrongClock() && fault.victims().contains(broker));
  }
}
