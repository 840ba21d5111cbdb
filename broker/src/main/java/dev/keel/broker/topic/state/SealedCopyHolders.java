package dev.keel.broker.topic.state;

import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.result.Result;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each disk, the tenure in which a vnode counts its copies of sealed segments, and a flush
 * watermark that covers them all. A new tenure that still reaches the watermark has every copy, so
 * admitting it takes one question, however long the history is.
 */
public final class SealedCopyHolders {
  /**
   * What is known of one disk.
   *
   * @param flushed null if no watermark is known to cover its copies
   * @param inDoubt whether the vnode may have lost entries that had it delete copies
   */
  public record Holder(Tenure tenure, @Nullable FlushWatermark flushed, boolean inDoubt) {
    static final Holder UNKNOWN = new Holder(Tenure.FIRST, null, false);

    public boolean admits(Tenure other) {
      return !inDoubt && tenure.equals(other);
    }
  }

  /** It takes effect only if what was checked, {@code from}, still stands. */
  public record Change(DiskId disk, Holder from, Holder to) {}

  private final Map<DiskId, Holder> holders = new LinkedHashMap<>();

  public Holder of(DiskId disk) {
    return holders.getOrDefault(disk, Holder.UNKNOWN);
  }

  public Stream<DiskId> disks() {
    return holders.keySet().stream();
  }

  /** Within a tenure, the watermark with more units covers the other. */
  void noteCompleted(DiskId disk, FlushWatermark flushed) {
    Holder known = of(disk);
    if (known.flushed() == null || known.flushed().units() < flushed.units()) {
      put(disk, new Holder(known.tenure(), flushed, false));
    }
  }

  Result<Done> admit(List<Change> changes) {
    for (Change change : changes) {
      if (of(change.disk()).equals(change.from())) {
        put(change.disk(), change.to());
      }
    }
    return Result.ok(Done.DONE);
  }

  void doubtAll() {
    holders.replaceAll((disk, known) -> new Holder(known.tenure(), null, true));
  }

  void put(DiskId disk, Holder holder) {
    holders.put(disk, holder);
  }

  void forget(DiskId disk) {
    holders.remove(disk);
  }

  void forEach(BiConsumer<DiskId, Holder> action) {
    holders.forEach(action);
  }
}
