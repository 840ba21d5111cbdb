package dev.keel.lab.cluster.simulation.faults;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.ClientProcess;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.HostClients;
import dev.keel.lab.cluster.traffic.Traffic;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.runtime.Host;
import dev.keel.simulator.Machine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The machines of a run's clients, each of which takes up the same roles whenever it starts. */
public final class ClientHosts {
  private static final String PREFIX = "site-";

  private final SimCluster cluster;
  private final HistoryRecorder recorder;
  private final Traffic traffic;
  private final Map<Machine, List<ClientRole>> roles = new LinkedHashMap<>();
  private final Map<Machine, HostClients> hostClients = new LinkedHashMap<>();

  public ClientHosts(SimCluster cluster, HistoryRecorder recorder, TrafficMix mix) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.traffic = new Traffic(mix, startOn(cluster.world().addMachine("office")));
  }

  static boolean isSite(String machine) {
    return machine.startsWith(PREFIX);
  }

  public Traffic traffic() {
    return traffic;
  }

  public void open(List<ClientRole> played) {
    Machine machine = cluster.world().addMachine(PREFIX + roles.size());
    roles.put(machine, played);
    start(machine);
  }

  public List<HostClients> hostClients() {
    return List.copyOf(hostClients.values());
  }

  void burst() {
    hostClients.values().forEach(HostClients::burst);
  }

  List<Machine> machines() {
    return List.copyOf(roles.keySet());
  }

  void start(Machine machine) {
    hostClients.put(
        machine, traffic.startClients(startOn(machine), requireNonNull(roles.get(machine))));
  }

  private ClientProcess startOn(Machine machine) {
    Host host = machine.start();
    return new ClientProcess(
        machine.name(),
        host.newLoop("client"),
        host.network(),
        cluster.seeds(),
        cluster.bootstrapToken(),
        recorder);
  }
}
