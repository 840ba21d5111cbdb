package dev.keel.lab.simulation.faults;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.recording.Recorder;
import dev.keel.lab.sim.SimCluster;
import dev.keel.lab.traffic.Mix;
import dev.keel.lab.traffic.Role;
import dev.keel.lab.traffic.Shift;
import dev.keel.lab.traffic.Station;
import dev.keel.lab.traffic.Traffic;
import dev.keel.runtime.Host;
import dev.keel.simulator.Machine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The machines of a run's clients, each of which takes up the same roles whenever it starts. */
public final class Sites {
  private static final String PREFIX = "site-";

  private final SimCluster cluster;
  private final Recorder recorder;
  private final Traffic traffic;
  private final Map<Machine, List<Role>> roles = new LinkedHashMap<>();
  private final Map<Machine, Shift> shifts = new LinkedHashMap<>();

  public Sites(SimCluster cluster, Recorder recorder, Mix mix) {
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

  public void open(List<Role> played) {
    Machine machine = cluster.world().addMachine(PREFIX + roles.size());
    roles.put(machine, played);
    start(machine);
  }

  public List<Shift> shifts() {
    return List.copyOf(shifts.values());
  }

  void burst() {
    shifts.values().forEach(Shift::burst);
  }

  List<Machine> machines() {
    return List.copyOf(roles.keySet());
  }

  void start(Machine machine) {
    shifts.put(machine, traffic.staff(startOn(machine), requireNonNull(roles.get(machine))));
  }

  private Station startOn(Machine machine) {
    Host host = machine.start();
    return new Station(
        machine.name(), host.newLoop("client"), host.network(), cluster.seeds(), recorder);
  }
}
