package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The orphaned tails that a vnode keeps from deletion, oldest first. */
public final class OrphanedTails {
  private record Key(SegmentId segment, DiskId holder) {}

  private final Map<Key, OrphanedTail> tails = new LinkedHashMap<>();

  public List<OrphanedTail> all() {
    return List.copyOf(tails.values());
  }

  public boolean isHeldBy(DiskId holder, SegmentId segment) {
    return tails.containsKey(new Key(segment, holder));
  }

  public boolean contains(OrphanedTail tail) {
    return tail.equals(tails.get(new Key(tail.segment(), tail.holder())));
  }

  Stream<OrphanedTail> of(TopicId topic) {
    return all().stream().filter(tail -> tail.segment().topic().equals(topic));
  }

  void add(OrphanedTail tail) {
    tails.put(new Key(tail.segment(), tail.holder()), tail);
  }

  /** Returns whether the tail was present. */
  boolean remove(OrphanedTail tail) {
    return tails.remove(new Key(tail.segment(), tail.holder()), tail);
  }
}
