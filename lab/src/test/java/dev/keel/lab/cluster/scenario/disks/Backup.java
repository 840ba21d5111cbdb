package dev.keel.lab.cluster.scenario.disks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keel.broker.identity.DeclaredRestore;
import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import java.util.LinkedHashMap;
import java.util.Map;

/** Copies of all brokers' disks, taken while all were stopped. */
public final class Backup {
  private final Map<SimBroker, Drive.Copy> copies = new LinkedHashMap<>();

  private Backup() {}

  /** Stops the cluster, copies it, and starts it again. */
  public static Backup of(SimCluster cluster) {
    Backup backup = new Backup();
    cluster.brokers().forEach(SimBroker::stop);
    cluster.runUntil(() -> cluster.brokers().stream().noneMatch(b -> b.machine().isRunning()));
    cluster.brokers().forEach(broker -> backup.copies.put(broker, broker.machine().drive().copy()));
    cluster.brokers().forEach(SimBroker::start);
    return backup;
  }

  /** Asserts that a reader is refused, and told of the restore. */
  public static void assertIsTakenBack(SimCluster cluster, String topic, Start start) {
    assertThatExceptionOfType(KeelException.class)
        .isThrownBy(() -> cluster.read(topic, start))
        .withMessageContaining("a restore of the brokers has taken back")
        .extracting(KeelException::code)
        .isEqualTo(ErrorCode.INVALID_CURSOR);
  }

  /** Kills the broker, and puts its copy back. */
  public void putBack(SimBroker broker) {
    putOnto(broker.machine(), broker);
  }

  public void putOnto(Machine machine, SimBroker broker) {
    machine.drive().restore(requireNonNull(copies.get(broker)));
  }

  /** Does as {@code keel restore} does. The broker must not be running. */
  public static ClusterId declare(SimBroker broker, String name) {
    return new DeclaredRestore(broker.machine().disk()).declare(name);
  }

  /** Puts every copy back, declares the restore, and starts the brokers. */
  public void restoreAs(String name) {
    copies.keySet().forEach(this::putBack);
    copies.keySet().forEach(broker -> declare(broker, name));
    copies.keySet().forEach(SimBroker::start);
  }

  /** Puts every copy back, and starts the brokers. */
  public void restore() {
    copies.keySet().forEach(this::putBack);
    copies.keySet().forEach(SimBroker::start);
  }
}
