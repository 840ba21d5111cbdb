package dev.keel.lab.cluster.simulation;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageCensus;
import dev.keel.storage.format.DamageException;

/**
 * What a run's disks hold at its end, which shows that the run reached storage's background work.
 */
enum StorageCase {
  MERGED_FILE,
  /** A merged file on a disk that has no young files, so that it was merged for its age. */
  FILE_MERGED_BY_AGE,
  FILE_MERGED_IN_PLACE,
  FILE_OF_SEVERAL_RUNS,
  CATALOG_FILE,
  /** A batch that the copies were compared on, which its producer had compressed. */
  COMPRESSED_BATCH,
  /** The checkpoint or a catalog file was damaged, and the scrub had not come to it yet. */
  UNREADABLE_CHECKPOINT;

  static void count(SimBroker broker, HardwareProfile hardware, RunLog runLog) {
    Machine copy = new World(0).addMachine("copy");
    copy.drive().restore(broker.machine().drive().copy());
    try {
      StorageCensus census = StorageCensus.of(copy.disk());
      boolean allOld = hardware.storage().sorted().youngFiles() == 0;
      runLog.count("storage", allOld ? FILE_MERGED_BY_AGE : MERGED_FILE, census.mergedFiles());
      runLog.count("storage", FILE_MERGED_IN_PLACE, census.mergedInPlaceFiles());
      runLog.count("storage", FILE_OF_SEVERAL_RUNS, census.filesOfSeveralRuns());
      runLog.count("storage", CATALOG_FILE, census.catalogFiles());
    } catch (DamageException e) {
      runLog.count("storage", UNREADABLE_CHECKPOINT, 1);
    }
  }
}
