package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import java.util.List;

/** The ranges that succeed the active segments within {@code keys}, once those are sealed. */
public record SealPlan(KeyRange keys, List<KeyRange> successors) {
  /** Ends every range with no successor, and the topic with them. */
  public static final SealPlan DELETE = new SealPlan(KeyRange.ALL, List.of());

  public static SealPlan roll(KeyRange range) {
    return new SealPlan(range, List.of(range));
  }

  public static SealPlan split(KeyRange range) {
    return new SealPlan(range, range.halves());
  }

  /** Joins the two halves of {@code parent}. The plan equals a roll's, but seals two segments. */
  public static SealPlan merge(KeyRange parent) {
    return roll(parent);
  }
}
