package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import java.util.List;

/** What follows the active segments within {@code keys}, once they are sealed. */
public record Plan(KeyRange keys, List<KeyRange> successors) {
  /** Ends every range with no successor, and the topic with them. */
  public static final Plan DELETE = new Plan(KeyRange.ALL, List.of());

  public static Plan roll(KeyRange range) {
    return new Plan(range, List.of(range));
  }

  public static Plan split(KeyRange range) {
    return new Plan(range, range.halves());
  }

  /** Joins the two halves of {@code parent}. It differs from a roll only in what it finds there. */
  public static Plan merge(KeyRange parent) {
    return roll(parent);
  }
}
