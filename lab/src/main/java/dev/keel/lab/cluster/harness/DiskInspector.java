package dev.keel.lab.cluster.harness;

import dev.keel.broker.identity.DataDirectory;
import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.identity.WatermarkFiles;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.RaftLogStore;
import dev.keel.storage.Storage;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.DamageException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the startup checks on a copy of a broker's disk, and changes nothing. */
final class DiskInspector {
  private DiskInspector() {}

  /**
   * Whether the disk is damaged in a way that a start sees, or is behind a flush watermark on the
   * peer's disk.
   */
  static boolean wouldBeQuarantined(SimBroker broker, SimBroker peer, StorageSettings storage) {
    Machine table = new World(0).addMachine("table");
    table.drive().restore(broker.machine().drive().copy());
    Host host = table.start();
    Loop loop = host.newLoop("autopsy");
    DataDirectory directory = DataDirectory.claim(table.disk(), broker.id(), loop.random());
    try {
      var unused =
          Storage.open(
              host,
              table.disk(),
              loop,
              loop,
              storage,
              units -> directory.begin(units, loop.random()));
    } catch (DamageException seenByItself) {
      return true;
    }
    DiskIdentity identity = directory.identity();
    return identity.isNew()
        || new WatermarkFiles(peer.machine().disk())
            .watermarks().stream()
                .filter(watermark -> watermark.disk().equals(identity.disk()))
                .anyMatch(identity::isBehind);
  }

  /** For each Raft group, the numbers of the snapshot chunks on the disk; none if it is damaged. */
  static List<Set<Long>> snapshotChunksOf(SimBroker broker, StorageSettings storage) {
    Machine table = new World(0).addMachine("table");
    table.drive().restore(broker.machine().drive().copy());
    Host host = table.start();
    Loop loop = host.newLoop("inspection");
    try {
      RaftLogStore raftLogs =
          Storage.open(host, table.disk(), loop, loop, storage, units -> {}).raftLogs();
      return raftLogs.takeRecovered().keySet().stream()
          .map(group -> raftLogs.chunksOf(group).keySet())
          .toList();
    } catch (DamageException damaged) {
      return List.of();
    }
  }

  static List<BrokerId> rosterOf(SimBroker broker) {
    ClusterMap map = mapOf(broker);
    return map == null ? List.of() : map.roster().stream().map(Broker::id).toList();
  }

  static @Nullable ClusterMap mapOf(SimBroker broker) {
    World world = new World(0);
    Machine table = world.addMachine("table");
    table.drive().restore(broker.machine().drive().copy());
    return DataDirectory.claim(table.disk(), broker.id(), world.random()).identity().map();
  }
}
