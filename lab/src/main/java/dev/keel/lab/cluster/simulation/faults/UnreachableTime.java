package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Adds up, by sampling, how long each broker has been down, paused or cut off in this run. */
final class UnreachableTime {
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(100);

  private final FaultContext context;
  private final SimNetworkFaults network;
  private final Map<SimBroker, Duration> totals = new HashMap<>();
  private final Map<SimBroker, Duration> lastTimes = new HashMap<>();

  UnreachableTime(FaultContext context, SimNetworkFaults network) {
    this.context = context;
    this.network = network;
    context.world().after(SAMPLE_PERIOD, this::sample);
  }

  Duration of(SimBroker broker) {
    return totals.getOrDefault(broker, Duration.ZERO);
  }

  boolean wasUnreachableSince(SimBroker broker, Duration time) {
    Duration last = lastTimes.get(broker);
    return last != null && last.compareTo(time) >= 0;
  }

  private void sample() {
    for (SimBroker broker : context.cluster().brokers()) {
      Machine machine = broker.machine();
      if (!machine.isRunning() || machine.isPaused() || network.isCutFromHalf(machine)) {
        totals.merge(broker, SAMPLE_PERIOD, Duration::plus);
        lastTimes.put(broker, context.world().now());
      }
    }
    context.world().after(SAMPLE_PERIOD, this::sample);
  }
}
