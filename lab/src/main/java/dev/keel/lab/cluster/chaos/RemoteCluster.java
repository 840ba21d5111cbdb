package dev.keel.lab.cluster.chaos;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.benchmark.keel.LabTls;
import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.cluster.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brokers that run elsewhere, and whose faults come from outside. The history knows nothing of
 * those, so it is held to no deadlines.
 */
record RemoteCluster(List<Address> brokers, Consumer<String> progress) implements ChaosCluster {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  @Override
  public @Nullable LabTls tls() {
    return null;
  }

  @Override
  public Address addressFor(ClientZone clientZone, Address broker) {
    return broker;
  }

  @Override
  public List<String> exits() {
    return List.of();
  }

  /** Tells of each change in the cluster's health, by which faults can be timed. */
  @Override
  public void injectFaults(Duration length, RoundContext context) {
    Deadline end = Deadline.after(length);
    for (String before = ""; !end.hasPassed(); context.waiter().pass(BETWEEN_LOOKS)) {
      String now = context.health().look();
      if (!now.equals(before)) {
        progress.accept(now);
      }
      before = now;
    }
  }

  @Override
  public Map<FaultKind, Integer> faults() {
    return Map.of();
  }

  @Override
  public OptionalLong startsWithoutProof() {
    return OptionalLong.empty();
  }

  @Override
  public void freeze() {}

  @Override
  public void close() {}
}
