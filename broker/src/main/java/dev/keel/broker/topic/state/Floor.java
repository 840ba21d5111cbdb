package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.SharedFloor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The positions below which retention has deleted. A key's floor is just after its slice's last
 * deleted record, unless nobody could read what was deleted. Then it is higher, so that no gap is
 * hidden, and a cursor below it has not certainly missed anything.
 *
 * @param positions where readers go on
 * @param exact the part of that which is just after a record that was seen
 * @param unread ranges whose last deleted record was of an unknown key
 */
public record Floor(StepFunction positions, StepFunction exact, List<SharedFloor> unread) {
  public static Floor exactly(StepFunction positions) {
    return new Floor(positions, positions, List.of());
  }

  /** Over records whose keys are not known. */
  public static Floor over(SharedFloor unread) {
    return new Floor(
        StepFunction.over(unread.keys(), unread.position()), StepFunction.NONE, List.of(unread));
  }

  /** Over positions that may have had no record at all. */
  static Floor atMost(StepFunction positions) {
    return new Floor(positions, StepFunction.NONE, List.of());
  }

  /** It keeps one entry for each range, and only until later records show the exact floor. */
  public Floor max(Floor other) {
    StepFunction highest = positions.max(other.positions);
    StepFunction seen = exact.max(other.exact);
    if (seen.equals(highest)) {
      return exactly(highest);
    }
    List<SharedFloor> all = Stream.concat(unread.stream(), other.unread.stream()).toList();
    Map<KeyRange, SharedFloor> byKeys = new LinkedHashMap<>();
    all.forEach(
        each -> byKeys.merge(each.keys(), each, (a, b) -> a.position() >= b.position() ? a : b));
    return new Floor(
        highest, seen, byKeys.values().stream().filter(each -> !each.isPassedBy(seen)).toList());
  }

  boolean isExact() {
    return exact.equals(positions);
  }

  boolean isAbove(StepFunction cursor) {
    return new KeySet(cursor).select(positions).exceeds(cursor);
  }

  /** Whether a deleted record certainly lay ahead of the cursor. */
  boolean hasOvertaken(StepFunction cursor) {
    return new KeySet(cursor).select(exact).exceeds(cursor)
        || unread.stream().anyMatch(each -> each.isAboveAllOf(cursor));
  }
}
