package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import java.util.ArrayList;
import java.util.List;

/** Collects the consecutive batches of one read, from memory or from disk, up to its limits. */
public final class BatchCollector {
  private final long from;
  private final long until;
  private final List<Batch> batches = new ArrayList<>();
  private long bytesLeft;

  public BatchCollector(long from, long until, int maxBytes) {
    this.from = from;
    this.until = until;
    this.bytesLeft = maxBytes;
  }

  /**
   * Whether the read takes the copy's next batch. It stops at a gap left by damage: the batches
   * before it are good, and the next read begins at the gap and fails.
   */
  public boolean wants(long position, int recordBytes) {
    return batches.isEmpty()
        ? position <= from
        : position == batches.getLast().end() && position < until && recordBytes <= bytesLeft;
  }

  public void add(Batch batch) {
    batches.add(batch);
    bytesLeft -= batch.packedBytes();
  }

  public List<Batch> batches() {
    return batches;
  }

  public long from() {
    return from;
  }

  /** Takes what it needs of a block's batches, and says whether it wants more. */
  boolean offer(List<Batch> block) {
    for (Batch batch : block) {
      if (batch.end() > from) {
        if (!wants(batch.position(), batch.records().length())) {
          return false;
        }
        add(batch);
      }
    }
    return !block.isEmpty() && (batches.isEmpty() || wants(batches.getLast().end(), 0));
  }
}
