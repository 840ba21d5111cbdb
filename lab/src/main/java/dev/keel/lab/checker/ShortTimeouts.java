package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Hasty;
import dev.keel.lab.checker.Operation.Produce;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells a producer that is stuck from one whose timeout is too short for the cluster. Both fail
 * again and again, so the witnesses are the patient producers that write the same topic from the
 * same host.
 */
final class ShortTimeouts {
  private static final int FEWEST_QUICK = 10;
  private static final int ONE_QUICK_IN = 5;

  private record Path(String host, String topic) {
    Path(Produce produce) {
      this(produce.call().host(), produce.event().key().topic());
    }
  }

  private final Map<String, Duration> timeouts = new HashMap<>();
  private final Map<Path, NavigableMap<Long, CallRecord>> patient = new HashMap<>();

  ShortTimeouts(History history) {
    history
        .all(Hasty.class)
        .forEach(one -> timeouts.put(one.call().client(), Duration.ofMillis(one.timeoutMillis())));
    history
        .all(Produce.class)
        .filter(produce -> !isHasty(produce))
        .forEach(this::addPatientProducer);
  }

  boolean isHasty(Produce produce) {
    return timeouts.containsKey(produce.call().client());
  }

  /**
   * The time in a wait from which the witnesses' records often took half of this one's timeout or
   * less, which leaves it time for a look-up too. If they never did, it is the end of the wait.
   */
  long hadTimeSince(Produce hasty, long since) {
    long end = hasty.call().returned();
    long half = timeouts.getOrDefault(hasty.call().client(), Duration.ZERO).toNanos() / 2;
    NavigableMap<Long, CallRecord> witnesses =
        patient.getOrDefault(new Path(hasty), Collections.emptyNavigableMap());
    List<Long> quick =
        witnesses.subMap(since, end).values().stream()
            .filter(call -> call.isOk() && call.returned() - call.invoked() <= half)
            .map(CallRecord::invoked)
            .toList();
    boolean often =
        quick.size() >= FEWEST_QUICK
            && quick.size() * ONE_QUICK_IN >= witnesses.subMap(quick.getFirst(), end).size();
    return often ? quick.getFirst() : end;
  }

  private void addPatientProducer(Produce produce) {
    patient
        .computeIfAbsent(new Path(produce), unused -> new TreeMap<>())
        .put(produce.call().invoked(), produce.call());
  }
}
