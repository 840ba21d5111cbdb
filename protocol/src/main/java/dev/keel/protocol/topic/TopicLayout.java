package dev.keel.protocol.topic;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A topic's current key ranges, which a coordinator assigns to members.
 *
 * @param version rises with each change, and when the topic is made again under the same name
 * @param sharedFloors those of the ranges that these were split from
 */
public record TopicLayout(
    TopicName topic,
    TopicId id,
    long version,
    List<KeyRange> ranges,
    List<SharedFloor> sharedFloors) {
  public TopicLayout(TopicName topic, TopicId id, long version, List<KeyRange> ranges) {
    this(topic, id, version, ranges, List.of());
  }

  /** Leaves out the shared floors that no longer concern a cursor at these positions. */
  public TopicLayout ahead(StepFunction positions) {
    return new TopicLayout(
        topic,
        id,
        version,
        ranges,
        sharedFloors.stream().filter(floor -> !floor.isPassedBy(positions)).toList());
  }

  /** The ranges, but with those that share a floor as one. */
  public List<KeyRange> assignableRanges() {
    if (sharedFloors.isEmpty()) {
      return ranges;
    }
    List<KeyRange> widest = new ArrayList<>();
    Stream.concat(ranges.stream(), sharedFloors.stream().map(SharedFloor::keys))
        .sorted(Comparator.comparingLong(KeyRange::from).thenComparingLong(range -> -range.width()))
        .forEachOrdered(
            range -> {
              if (widest.isEmpty() || !widest.getLast().contains(range)) {
                widest.add(range);
              }
            });
    return widest;
  }
}
