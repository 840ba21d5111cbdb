package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Fault;
import dev.keel.lab.checker.Operation.Pinned;
import dev.keel.lab.checker.Operation.Serving;
import dev.keel.lab.checker.Operation.Unadmitted;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says which faults were in force at any time, from the history's log of faults. */
final class FaultTimeline {
  private final LivenessDeadlines deadlines;
  private final Set<String> brokers = new HashSet<>();
  private final Set<String> pinned = new HashSet<>();
  private final List<Fault> faults;
  private final Map<String, List<CallRecord>> faultsByHost = new HashMap<>();
  private final NavigableSet<Long> diskFaults = new TreeSet<>();
  private final NavigableSet<Long> powerCuts = new TreeSet<>();
  private final LivenessWindows livenessWindows;

  FaultTimeline(History history, LivenessDeadlines deadlines) {
    this.deadlines = deadlines;
    this.faults = history.all(Fault.class).toList();
    history.all(Serving.class).forEach(serving -> brokers.addAll(serving.brokers()));
    history.all(Pinned.class).forEach(pin -> pinned.add(pin.call().host()));
    faults.forEach(this::note);
    long serving =
        history
            .all(Serving.class)
            .mapToLong(s -> s.call().returned())
            .min()
            .orElse(RecordOutcome.NEVER);
    this.livenessWindows =
        new LivenessWindows(
            serving, faults, history.all(Unadmitted.class).toList(), brokers, deadlines);
  }

  LivenessDeadlines deadlines() {
    return deadlines;
  }

  LivenessWindows livenessWindows() {
    return livenessWindows;
  }

  boolean isBroker(String name) {
    return brokers.contains(name);
  }

  boolean isPinned(String host) {
    return pinned.contains(host);
  }

  NavigableSet<Long> diskFaults() {
    return diskFaults;
  }

  /** The times at which the last of the brokers lost its power. */
  NavigableSet<Long> powerCuts() {
    return powerCuts;
  }

  /** Those that may have been in force at any time between two others. */
  Stream<Fault> faults(long from, long to) {
    return faults.stream().filter(fault -> fault.call().overlaps(from, to));
  }

  /** Whether some broker's timers may have been wrong at any time between two others. */
  boolean hadWrongTimers(long from, long to) {
    return faults(from, to)
        .anyMatch(fault -> fault.harm() == FaultEffect.CLOCK && strikesBroker(fault));
  }

  /** A history that names no brokers leaves open what its victims are. */
  private boolean strikesBroker(Fault fault) {
    return brokers.isEmpty()
        || fault.victims().isEmpty()
        || fault.victims().stream().anyMatch(this::isBroker);
  }

  /** When a broker's clock first went wrong, or {@link Long#MAX_VALUE} if none did. */
  long firstWrongClockNanos() {
    return faults.stream()
        .filter(fault -> fault.harm().isWrongClock() && strikesBroker(fault))
        .mapToLong(fault -> fault.call().invoked())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether two brokers' clocks were wrong at once, which is a majority of some replicas. */
  boolean hadTwoWrongClocks(long from, long to) {
    List<Fault> wrong = faults(from, to).filter(fault -> fault.harm().isWrongClock()).toList();
    return wrong.stream()
        .anyMatch(
            one ->
                wrong.stream()
                        .filter(
                            other ->
                                other.call().overlaps(one.call().invoked(), one.call().invoked()))
                        .flatMap(other -> other.victims().stream())
                        .filter(this::isBroker)
                        .distinct()
                        .count()
                    > 1);
  }

  /** Whether a call was under way at the end of a pause that included a time, or soon after it. */
  boolean isWaking(long time, CallRecord call) {
    long slack = deadlines.failover().toNanos();
    return faults(time, time)
        .filter(fault -> fault.harm() == FaultEffect.PAUSED)
        .map(fault -> fault.call().returned())
        .anyMatch(woke -> call.overlaps(woke, woke + slack));
  }

  /**
   * Whether a host's clients are owed progress: they may go to any broker, and nothing ails them.
   */
  boolean isProgressOwed(String host, long from, long to) {
    return !isPinned(host) && !isImpaired(host, from - deadlines.recovery().toNanos(), to);
  }

  private boolean isImpaired(String host, long from, long to) {
    return faultsByHost.getOrDefault(host, List.of()).stream()
        .anyMatch(trouble -> trouble.overlaps(from, to));
  }

  private void note(Fault fault) {
    long began = fault.call().invoked();
    for (String victim : fault.victims()) {
      faultsByHost.computeIfAbsent(victim, unused -> new ArrayList<>()).add(fault.call());
    }
    if (fault.harm() == FaultEffect.DISK) {
      diskFaults.add(began);
    } else if (fault.harm() == FaultEffect.UNPLUGGED
        && faults(began, began)
            .filter(
                other -> other.harm() == FaultEffect.UNPLUGGED || other.harm() == FaultEffect.DOWN)
            .flatMap(other -> other.victims().stream())
            .collect(Collectors.toSet())
            .containsAll(brokers)) {
      powerCuts.add(began);
    }
  }
}
