package dev.keel.lab.cluster.chaos;

import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.cluster.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a chaos run.
 *
 * @param length for how long there are faults, not counting the healing and checking of each round
 * @param eachOnce whether to go on for longer, if need be, until each of {@code faultKinds} has
 *     been done
 * @param slack multiplies the deadlines for progress
 * @param tls whether the brokers that are started, and all clients, use TLS
 * @param servers all the brokers of a cluster that runs already, or none to start {@code brokers}
 * @param home the directory that holds {@code bin/keel}
 */
public record ChaosPlan(
    long seed,
    Duration length,
    int brokers,
    List<FaultKind> faultKinds,
    boolean eachOnce,
    int slack,
    boolean tls,
    List<Address> servers,
    Path home) {
  public ChaosPlan {
    for (FaultKind kind : faultKinds) {
      if (!ChaosFaults.KINDS.contains(kind)) {
        throw ChaosFaults.unsupported(kind);
      }
    }
  }
}
