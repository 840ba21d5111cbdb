package dev.keel.broker.raft;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.simulator.Machine;
import dev.keel.storage.Storage;
import dev.keel.storage.StorageSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A simulated machine that runs a {@link RaftHost} on real storage. */
final class RaftMachine {
  private static final long MIN_BYTES_BETWEEN_SNAPSHOTS = 1 << 20;

  private record Running(
      Loop loop, StallingRaftLogStore raftLogs, RaftHost raft, Map<VnodeId, ReplicaProbe> probes) {}

  private final Machine machine;
  private final DiskId disk;
  private final FaultyRaftTransport transport;
  private final StorageSettings settings;
  private final Map<VnodeId, ReplicaSet> savedMap = new HashMap<>();
  private @Nullable Running process;
  private Tenure tenure = Tenure.FIRST;
  private @Nullable Tenure supersededBy;

  RaftMachine(
      Machine machine, DiskId disk, FaultyRaftTransport transport, StorageSettings settings) {
    this.machine = machine;
    this.disk = disk;
    this.transport = transport;
    this.settings = settings;
  }

  void boot() {
    Host host = machine.start();
    Loop loop = host.newLoop("control");
    Storage storage =
        Storage.open(host, machine.disk(), loop, host.newLoop("data"), settings, units -> {});
    var raftLogs = new StallingRaftLogStore(storage.raftLogs(), loop);
    var raft =
        new RaftHost(
            loop,
            disk,
            () -> tenure,
            named -> supersededBy = named,
            raftLogs,
            (to, group, bytes) -> transport.send(disk, to, group, bytes),
            transport,
            () -> 0,
            MIN_BYTES_BETWEEN_SNAPSHOTS);
    process = new Running(loop, raftLogs, raft, new HashMap<>());
  }

  /** Saves a replica set, as a broker saves the map, and then acts on it. */
  void learn(VnodeId group, ReplicaSet replicaSet, RaftHistory history) {
    ReplicaSet old = savedMap.put(group, replicaSet);
    if (replicaSet.incarnationOf(disk).isEmpty()
        || old == null
        || !old.incarnationOf(disk).equals(replicaSet.incarnationOf(disk))
        || !Objects.equals(old.recovery(), replicaSet.recovery())) {
      process().probes().remove(group);
    }
    ReplicaProbe replica =
        process()
            .probes()
            .computeIfAbsent(group, unused -> new ReplicaProbe(disk, process().loop(), history));
    tell(
        raft -> {
          raft.onEmptied(
              () -> {
                process().probes().remove(group);
                learn(group, replicaSet, history);
              });
          if (raft.update(group, replicaSet)) {
            if (raft.awaitsRecovery(group, replicaSet)) {
              raft.recover(
                  group,
                  replicaSet,
                  Codec.of(ListCommand.class),
                  new ListStateMachine(new RaftHistory()),
                  ListStateMachine.RECOVERED);
            }
            raft.start(
                group, replicaSet, Codec.of(ListCommand.class), replica.stateMachine(), replica);
          }
        });
  }

  Optional<ReplicaSet> saved(VnodeId group) {
    return Optional.ofNullable(savedMap.get(group));
  }

  /** Restarts the process, only to see which Raft logs the disk holds. */
  Set<VnodeId> raftLogsOnDisk() {
    machine.kill();
    Host host = machine.start();
    Loop loop = host.newLoop("control");
    return Storage.open(host, machine.disk(), loop, host.newLoop("data"), settings, units -> {})
        .raftLogs()
        .takeRecovered()
        .keySet();
  }

  /** Calls the host on its loop, unless the machine is down. */
  void tell(Consumer<RaftHost> call) {
    if (machine.isRunning()) {
      RaftHost raft = process().raft();
      process().loop().execute(() -> call.accept(raft));
    }
  }

  boolean leads(VnodeId group) {
    return machine.isRunning()
        && process().probes().containsKey(group)
        && replica(group).isLeading();
  }

  ReplicaProbe replica(VnodeId group) {
    return requireNonNull(process().probes().get(group));
  }

  StallingRaftLogStore raftLogs() {
    return process().raftLogs();
  }

  /**
   * For the next boot. Without this, a start continues the tenure, which a disk that loses no
   * flushed write may.
   */
  void beginTenure(Tenure next) {
    tenure = next;
  }

  @Nullable Tenure supersededBy() {
    return supersededBy;
  }

  Machine machine() {
    return machine;
  }

  DiskId disk() {
    return disk;
  }

  private Running process() {
    return requireNonNull(process);
  }

  @Override
  public String toString() {
    return machine.name();
  }
}
