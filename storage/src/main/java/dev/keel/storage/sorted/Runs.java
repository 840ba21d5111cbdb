package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.format.EditionId;
import dev.keel.storage.journal.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The batches that are to be the next sorted file, gathered by edition. */
public final class Runs {
  private final long firstAppend;
  private final Map<EditionId, List<Batch>> byEdition = new HashMap<>();
  private long weightBytes;

  public Runs(long firstAppend) {
    this.firstAppend = firstAppend;
  }

  public void add(EditionId edition, Change.Append append) {
    byEdition.computeIfAbsent(edition, absent -> new ArrayList<>()).add(append.batch());
    weightBytes += append.weightBytes();
  }

  public long weightBytes() {
    return weightBytes;
  }

  long firstAppend() {
    return firstAppend;
  }

  /** Those of the editions that are live, in the order of a file. */
  SortedMap<EditionId, List<Batch>> live(Catalog catalog) {
    SortedMap<EditionId, List<Batch>> live = new TreeMap<>(byEdition);
    live.keySet().removeIf(edition -> !catalog.isLive(edition));
    return live;
  }
}
