package dev.keel.lab.cluster.chaos;

import dev.keel.lab.benchmark.keel.LabTls;
import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.real.tls.TlsContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The brokers of a chaos run, and the source of their faults. */
interface ChaosCluster extends AutoCloseable {
  List<Address> brokers();

  /** Null if the brokers speak plaintext. */
  @Nullable LabTls tls();

  default @Nullable TlsContext trust() {
    LabTls tls = tls();
    return tls == null ? null : tls.trust();
  }

  /** The address by which a zone's clients reach a broker. */
  Address addressFor(ClientZone clientZone, Address broker);

  /** Describes each broker that has exited by itself. */
  List<String> exits();

  /** Has faults go on for about so long, and returns once they are all undone. */
  void injectFaults(Duration length, RoundContext context);

  /** How many faults of each kind have been done. */
  Map<FaultKind, Integer> faults();

  /** How many starts had no valid continuity proof, if the brokers' logs are at hand. */
  OptionalLong startsWithoutProof();

  /** Leaves what would explain a breach as it is. */
  void freeze();

  @Override
  void close();
}
