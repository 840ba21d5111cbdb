package dev.keel.lab.cluster.chaos;

import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.cluster.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The brokers of a chaos run, and the source of their faults. */
interface ChaosCluster extends AutoCloseable {
  List<Address> brokers();

  /** The address by which a zone's clients reach a broker. */
  Address addressFor(ClientZone clientZone, Address broker);

  /** Describes each broker that has exited by itself. */
  List<String> exits();

  /** Has faults go on for about so long, and returns once they are all undone. */
  void injectFaults(Duration length, RoundContext context);

  /** How many faults of each kind have been done. */
  Map<FaultKind, Integer> faults();

  /** Leaves what would explain a breach as it is. */
  void freeze();

  @Override
  void close();
}
