package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.SegmentId;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An index of a topic's sealed segments, by key range and position. A key's positions rise for
 * life, so the segments that cover it are in order of their ends, and no record of which range came
 * from which is needed. They are kept in a binary tree of key ranges, so finding what comes next
 * costs the same however long the history is.
 */
public final class SealedSegmentIndex {
  /** Receives, from left to right, the next sealed segment for each interval of keys, if any. */
  interface Visitor {
    void visit(long from, long to, @Nullable SealedSegment next);
  }

  private static final class Node {
    final NavigableMap<Long, SealedSegment> byEnd = new TreeMap<>();
    final @Nullable Node[] halves = new Node[2];

    /** No segment here or further down ends later. */
    long highestEnd;
  }

  private final Map<SegmentId, SealedSegment> inOrder = new LinkedHashMap<>();
  private final Set<SegmentId> undated = new LinkedHashSet<>();
  private @Nullable Node root;
  private long bytes;

  /** In the order of their sealing, so each comes after all those that it follows. */
  public Collection<SealedSegment> all() {
    return Collections.unmodifiableCollection(inOrder.values());
  }

  /** Those that have no date yet, oldest first. */
  public Collection<SegmentId> undated() {
    return Collections.unmodifiableCollection(undated);
  }

  public long bytes() {
    return bytes;
  }

  @Nullable SealedSegment find(SegmentId id) {
    return inOrder.get(id);
  }

  /** Adds a segment, or replaces its earlier entry. */
  void put(SealedSegment sealed) {
    if (inOrder.put(sealed.id(), sealed) == null) {
      bytes += sealed.bytes();
    }
    if (sealed.sealedByMillis() == SealedSegment.UNDATED) {
      undated.add(sealed.id());
    } else {
      undated.remove(sealed.id());
    }
    root = change(root, KeyRange.ALL, sealed, byEnd -> byEnd.put(sealed.end(), sealed));
  }

  @Nullable SealedSegment remove(SegmentId id) {
    SealedSegment sealed = inOrder.remove(id);
    if (sealed != null) {
      bytes -= sealed.bytes();
      undated.remove(id);
      root = change(root, KeyRange.ALL, sealed, byEnd -> byEnd.remove(sealed.end()));
    }
    return sealed;
  }

  /** Finds, for each of the step's keys, the first segment that ends beyond the step's position. */
  void next(StepFunction.Step step, Visitor visitor) {
    next(root, KeyRange.ALL, step, null, visitor);
  }

  private static void next(
      @Nullable Node node,
      KeyRange keys,
      StepFunction.Step step,
      @Nullable SealedSegment above,
      Visitor visitor) {
    long from = Math.max(keys.from(), step.from());
    long to = Math.min(keys.to(), step.to());
    if (from >= to) {
      return;
    }
    if (node == null || node.highestEnd <= step.value()) {
      visitor.visit(from, to, above);
      return;
    }
    Map.Entry<Long, SealedSegment> here = node.byEnd.higherEntry(step.value());
    SealedSegment first =
        here != null && (above == null || here.getKey() < above.end()) ? here.getValue() : above;
    if (keys.width() == 1) {
      visitor.visit(from, to, first);
      return;
    }
    next(node.halves[0], keys.halves().get(0), step, first, visitor);
    next(node.halves[1], keys.halves().get(1), step, first, visitor);
  }

  /**
   * Edits the node of a segment's range, making nodes on the way down and pruning on the way up.
   */
  private static @Nullable Node change(
      @Nullable Node found,
      KeyRange keys,
      SealedSegment sealed,
      Consumer<Map<Long, SealedSegment>> edit) {
    Node node = found != null ? found : new Node();
    node.highestEnd = Math.max(node.highestEnd, sealed.end());
    if (keys.equals(sealed.segment().keys())) {
      edit.accept(node.byEnd);
    } else {
      int half = keys.halves().getFirst().contains(sealed.segment().keys()) ? 0 : 1;
      node.halves[half] = change(node.halves[half], keys.halves().get(half), sealed, edit);
    }
    return node.byEnd.isEmpty() && node.halves[0] == null && node.halves[1] == null ? null : node;
  }
}
