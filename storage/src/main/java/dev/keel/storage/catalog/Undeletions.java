package dev.keel.storage.catalog;

import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.journal.CopyState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The times that a topic's deleted copies were let begin again. Their rows and records may still be
 * on disk, so each time has version numbers of its own, and what has a lower one stays dead. It is
 * immutable, so any loop may use it.
 *
 * @param limits for each time, oldest first, the number below which all had been deleted
 * @param fencedBelow a deleted copy counts as fenced, so those of lower numbers remain so
 */
public record Undeletions(List<Long> limits, long fencedBelow) {
  static final Undeletions NONE = new Undeletions(List.of(), Long.MIN_VALUE);

  /** No copy is damaged so often. */
  private static final int VERSIONS_EACH = 1 << 16;

  /** The copy, or an empty one in its place if it was deleted before one of the times. */
  public SegmentCopy resolve(SegmentCopy copy) {
    for (int time = copy.current().number() / VERSIONS_EACH; time < limits.size(); time++) {
      if (copy.copyState() == CopyState.DELETED || copy.number < limits.get(time)) {
        SegmentCopy empty = new SegmentCopy(copy.topic, copy.number, firstVersion());
        empty.advance(copy.number < fencedBelow ? CopyState.FENCED : CopyState.OPEN);
        return empty;
      }
    }
    return copy;
  }

  int firstVersion() {
    return limits.size() * VERSIONS_EACH;
  }

  Undeletions and(long limit, long firstUnfenced) {
    return new Undeletions(
        Stream.concat(limits.stream(), Stream.of(limit)).toList(),
        Math.max(fencedBelow, firstUnfenced));
  }

  void put(ChunkWriter out) {
    out.putInt(limits.size());
    limits.forEach(out::putLong);
    out.putLong(fencedBelow);
  }

  static Undeletions get(ByteBuffer in) {
    List<Long> limits = Stream.generate(in::getLong).limit(in.getInt()).toList();
    return new Undeletions(limits, in.getLong());
  }
}
