package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Hasty;
import dev.keel.lab.history.Operation.Produce;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells a producer that is stuck from one whose timeout is too short for the cluster. Both fail
 * again and again, so the witnesses are the patient producers that write the same key from the same
 * host.
 */
final class Haste {
  /** A record may need a look-up, and wait for the batch before it, as well as its own turn. */
  private static final int AMPLE_TIMES_LATENCY = 4;

  private static final int FEWEST_WITNESSES = 5;

  private record Path(String host, Key key) {
    Path(Produce produce) {
      this(produce.call().host(), produce.event().key());
    }
  }

  private final Map<String, Duration> timeouts = new HashMap<>();
  private final Map<Path, NavigableMap<Long, Call>> patient = new HashMap<>();

  Haste(History history) {
    history
        .all(Hasty.class)
        .forEach(one -> timeouts.put(one.call().client(), Duration.ofMillis(one.timeoutMillis())));
    history.all(Produce.class).filter(produce -> !isHasty(produce)).forEach(this::addWitness);
  }

  boolean isHasty(Produce produce) {
    return timeouts.containsKey(produce.call().client());
  }

  /** Whether three in four of the witnesses' records, lately, took a fraction of its timeout. */
  boolean leftAmpleTime(Produce hasty, Duration lately) {
    long end = hasty.call().returned();
    long quickNanos =
        timeouts.getOrDefault(hasty.call().client(), Duration.ZERO).toNanos() / AMPLE_TIMES_LATENCY;
    Collection<Call> witnesses =
        patient
            .getOrDefault(new Path(hasty), Collections.emptyNavigableMap())
            .subMap(end - lately.toNanos(), end)
            .values();
    long quick =
        witnesses.stream()
            .filter(call -> call.isOk() && call.returned() - call.invoked() <= quickNanos)
            .count();
    return quick >= FEWEST_WITNESSES && 4 * quick >= 3L * witnesses.size();
  }

  private void addWitness(Produce produce) {
    patient
        .computeIfAbsent(new Path(produce), unused -> new TreeMap<>())
        .put(produce.call().invoked(), produce.call());
  }
}
