package dev.keel.broker.topic.recovery;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Predecessor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a topic's predecessors back from its latest segments. A segment is bypassed if it is not
 * on the way back: it was sealed empty, or an operator has given up the entry that opened it.
 * Numbers jump ahead then, so they order all segments.
 */
final class Lineage {
  private static final long NO_PREDECESSOR = 0;

  private final Set<Long> bypassed = new HashSet<>();

  /** What the latest successor of each segment says of it. */
  private final Map<Long, Predecessor> named = new HashMap<>();

  /** The same from bypassed segments, since an empty one may have the only word of some keys. */
  private final Map<Long, Predecessor> namedByBypassed = new HashMap<>();

  /** For each key that a visited segment has, the number of the next on the way back. */
  private StepFunction expected = StepFunction.NONE;

  /** Must be called in the order of {@link TopicCopies#latestFirst}. */
  void visit(SegmentCopies found) {
    KeyRange keys = found.segment().keys();
    if (isOffTheWay(found.number(), keys)) {
      bypassed.add(found.number());
      found.descriptor().predecessors().stream()
          .filter(before -> !isOffTheWay(before.number(), before.keys()))
          .forEach(before -> namedByBypassed.putIfAbsent(before.number(), before));
      return;
    }
    StepFunction next = StepFunction.over(keys, NO_PREDECESSOR);
    for (Predecessor before : found.descriptor().predecessors()) {
      named.putIfAbsent(before.number(), before);
      next = next.raisedTo(StepFunction.over(before.keys(), before.number()));
    }
    expected = expected.combine(next, (old, own) -> own == StepFunction.ABSENT ? old : own);
  }

  /** What a later segment says of this one. */
  @Nullable Predecessor wordOn(long number) {
    return named.getOrDefault(number, namedByBypassed.get(number));
  }

  boolean isBypassed(long number) {
    return bypassed.contains(number);
  }

  /** Where the expected segment has no copy, any earlier one may be on the way. */
  private boolean isOffTheWay(long number, KeyRange keys) {
    return !named.containsKey(number)
        && KeySet.of(keys).select(expected).present().stream()
            .anyMatch(step -> step.value() < number);
  }
}
