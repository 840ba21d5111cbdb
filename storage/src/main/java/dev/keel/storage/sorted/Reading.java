package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import dev.keel.storage.format.Bisection;
import java.util.ArrayList;
import java.util.List;

/** Gathers the answer to one read, from memory or from disk. */
public final class Reading {
  private final long from;
  private final long until;
  private final List<Batch> batches = new ArrayList<>();
  private long bytesLeft;

  public Reading(long from, long until, int maxBytes) {
    this.from = from;
    this.until = until;
    this.bytesLeft = maxBytes;
  }

  /**
   * Takes what it needs of the copy's next batches, and says whether it wants more. What lies
   * before damage is good, so it stops there: the next read will begin at the hole, and fail.
   */
  public boolean offer(List<Batch> run) {
    for (int i = Bisection.firstNearEnd(run, batch -> batch.end() > from); i < run.size(); i++) {
      Batch batch = run.get(i);
      bytesLeft -= batch.records().length();
      long wanted = batches.isEmpty() ? from : batches.getLast().end();
      if (batch.position() > wanted || (bytesLeft < 0 && !batches.isEmpty())) {
        return false;
      }
      batches.add(batch);
      if (batch.end() >= until) {
        return false;
      }
    }
    return !run.isEmpty();
  }

  public List<Batch> batches() {
    return batches;
  }

  long from() {
    return from;
  }
}
