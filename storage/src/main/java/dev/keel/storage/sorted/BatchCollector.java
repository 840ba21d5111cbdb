package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import java.util.ArrayList;
import java.util.List;

/** Gathers the answer to one read, from memory or from disk. */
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
   * Whether it takes the copy's next batch. What lies before damage is good, so it stops there: the
   * next read will begin at the hole, and fail.
   */
  public boolean wants(long position, int recordBytes) {
    return batches.isEmpty()
        ? position <= from
        : position == batches.getLast().end() && position < until && recordBytes <= bytesLeft;
  }

  public void add(Batch batch) {
    batches.add(batch);
    bytesLeft -= batch.records().length();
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
