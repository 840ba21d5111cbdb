package dev.keel.lab.checker;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.checker.Operation.Fault;
import dev.keel.lab.checker.Operation.Unadmitted;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The times in which progress is promised: those in which nothing is wrong with the cluster but
 * that one broker, at most, is gone. Clients cannot see placement, so with two gone, any replica
 * set might lack its majority. Any other trouble of one broker, such as a full disk or a wrong
 * clock, may hold a call up only for the time of a recovery.
 *
 * <p>A broker that started with no continuity proof cannot stand in for one that is gone, until it
 * has been admitted. So while both hold, two count as gone. By itself such a start excuses nothing.
 */
final class LivenessWindows {
  /**
   * A time in which no fault began or ended.
   *
   * @param graceUntil nothing is due before this, because of what came earlier
   * @param recovered when the recovery from the last worse trouble was due
   */
  private record Window(long from, long to, long graceUntil, long recovered, boolean brokerLost) {
    long due(long since, Duration allowed) {
      return Math.max(Math.max(since, from) + allowed.toNanos(), graceUntil);
    }
  }

  /** What cannot be counted as some brokers' being gone. */
  private static final int BEYOND_PROMISE = Integer.MAX_VALUE;

  private final NavigableMap<Long, Window> windows = new TreeMap<>();

  /** The starts and ends of the times in which one broker alone is troubled, but not gone. */
  private final NavigableMap<Long, Long> troubled = new TreeMap<>();

  private final Set<String> brokers;
  private final Duration recovery;

  LivenessWindows(
      long serving,
      List<Fault> faults,
      List<Unadmitted> unadmitted,
      Set<String> brokers,
      LivenessDeadlines deadlines) {
    this.brokers = brokers;
    this.recovery = deadlines.recovery();
    List<Fault> ofCluster =
        Stream.concat(
                faults.stream().filter(this::strikesCluster),
                unadmitted.stream().flatMap(start -> whileAnotherIsGone(start, faults)))
            .toList();
    NavigableSet<Long> edges = new TreeSet<>(List.of(serving, RecordOutcome.NEVER));
    ofCluster.forEach(f -> edges.addAll(List.of(f.call().invoked(), f.call().returned() + 1)));
    long grace = Long.MIN_VALUE;
    long recovered = serving;
    long lastEdge = Long.MIN_VALUE;
    int before = 0;
    for (long from : edges.subSet(serving, RecordOutcome.NEVER)) {
      int lost = lostAt(from, ofCluster);
      long settled = Math.max(grace, lastEdge + deadlines.settling().toNanos());
      if (before > 1 || (lost > 0 && (before > 0 || from < settled))) {
        grace = from + deadlines.recovery().toNanos();
        recovered = grace;
      } else if (lost <= before) {
        grace = Math.max(grace, from + deadlines.settling().toNanos());
      }
      if (lost <= 1) {
        windows.put(
            from,
            new Window(from, requireNonNull(edges.higher(from)), grace, recovered, lost == 1));
      } else if (strikeOneBroker(from, ofCluster)) {
        troubled.put(from, requireNonNull(edges.higher(from)));
      }
      lastEdge = from;
      before = lost;
    }
  }

  /** Whether a wait went on for longer than it may, within one period. */
  boolean isOverdue(long since, long until, Duration allowed) {
    return since + allowed.toNanos() < until
        && (during(since, until)
                .anyMatch(window -> window.due(since, allowed) < Math.min(until, window.to()))
            || outlastsTrouble(since, until));
  }

  private boolean outlastsTrouble(long since, long until) {
    return troubled.headMap(until).entrySet().stream()
        .anyMatch(
            time ->
                Math.max(since, time.getKey()) + recovery.toNanos()
                    < Math.min(until, time.getValue()));
  }

  /**
   * Whether a silent member kept its place for too long. The loss or return of one broker does not
   * begin its timeout again, but each loss after the first may cost another {@code failover}.
   */
  boolean isExpiryOverdue(long silent, long until, Duration failover, Duration timeout) {
    if (until <= silent) {
      return false;
    }
    long losses = 0;
    for (Window window : during(silent, until).toList()) {
      losses += window.brokerLost() ? 1 : 0;
      long counted =
          Math.max(silent + Math.max(1, losses) * failover.toNanos(), window.recovered());
      if (Math.max(counted + timeout.toNanos(), window.from()) < Math.min(until, window.to())) {
        return true;
      }
    }
    return false;
  }

  /** Whether at most one broker was gone between two times, and no worse trouble was recent. */
  boolean promisesProgressThroughout(long from, long to) {
    long reached = from;
    for (Window window : during(from, to).toList()) {
      if (window.from() > reached || window.recovered() > from) {
        return false;
      }
      reached = Math.max(reached, window.to());
    }
    return reached >= to;
  }

  /** Whether a time lies in the grace that follows some fault. */
  boolean isInGrace(long time) {
    Map.Entry<Long, Window> window = windows.floorEntry(time);
    return window != null && time < window.getValue().graceUntil();
  }

  boolean isTimedDuringLoss(long time) {
    Map.Entry<Long, Window> entry = windows.floorEntry(time);
    return entry != null
        && entry.getValue().brokerLost()
        && entry.getValue().graceUntil() <= time
        && time < entry.getValue().to();
  }

  private Stream<Window> during(long since, long until) {
    long first = Objects.requireNonNullElse(windows.floorKey(since), since);
    return windows.subMap(first, until).values().stream();
  }

  private Stream<Fault> whileAnotherIsGone(Unadmitted start, List<Fault> faults) {
    CallRecord span = start.call();
    return faults.stream()
        .filter(
            fault ->
                fault.harm().isLoss() && fault.call().overlaps(span.invoked(), span.returned()))
        .filter(
            fault ->
                fault.victims().stream()
                    .anyMatch(victim -> brokers.contains(victim) && !victim.equals(start.broker())))
        .map(
            fault ->
                new Fault(
                    overlapOf(span, fault.call()), FaultEffect.DOWN, List.of(start.broker())));
  }

  private static CallRecord overlapOf(CallRecord one, CallRecord other) {
    return new CallRecord(
        one.client(),
        Math.max(one.invoked(), other.invoked()),
        Math.min(one.returned(), other.returned()),
        null);
  }

  private boolean strikesCluster(Fault fault) {
    return fault.victims().isEmpty() || fault.victims().stream().anyMatch(brokers::contains);
  }

  private boolean strikeOneBroker(long time, List<Fault> faults) {
    return faults.stream()
            .filter(fault -> fault.call().overlaps(time, time))
            .flatMap(
                fault -> fault.victims().isEmpty() ? brokers.stream() : fault.victims().stream())
            .filter(brokers::contains)
            .distinct()
            .count()
        == 1;
  }

  private int lostAt(long time, List<Fault> faults) {
    Set<String> lost = new HashSet<>();
    for (Fault fault : faults) {
      if (fault.call().invoked() <= time && time <= fault.call().returned()) {
        if (!fault.harm().isLoss() || fault.victims().isEmpty()) {
          return BEYOND_PROMISE;
        }
        fault.victims().stream().filter(brokers::contains).forEach(lost::add);
      }
    }
    return lost.size();
  }
}
