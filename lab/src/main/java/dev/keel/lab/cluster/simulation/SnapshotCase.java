package dev.keel.lab.cluster.simulation;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import java.util.Set;
import java.util.stream.LongStream;

/** What one broker's disk holds at the end of a run, which shows that the run reached snapshots. */
enum SnapshotCase {
  CHUNK_WRITTEN,
  /** A page of sealed segments that the last snapshot shares with an earlier one. */
  CHUNK_SHARED;

  static void count(SimBroker broker, RunLog runLog) {
    for (Set<Long> chunks : broker.snapshotChunks()) {
      // Chunks are numbered in the order of their writing, so a snapshot's new ones are
      // consecutive.
      long last = chunks.stream().max(Long::compare).orElse(0L);
      long fresh = LongStream.iterate(last, chunks::contains, number -> number - 1).count();
      runLog.count("snapshot", CHUNK_WRITTEN, last);
      runLog.count("snapshot", CHUNK_SHARED, chunks.size() - fresh);
    }
  }
}
