package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Finds where each key of a cursor is read next. */
final class NextLocations {
  private NextLocations() {}

  static List<SegmentLocation> of(Topic topic, StepFunction from) {
    // An active segment is served by its writer alone, and a sealed one by any replica.
    record Next(Segment segment, long end, List<DiskId> sources) {}
    Map<Next, StepFunction.Builder> keys = new LinkedHashMap<>();
    Function<Next, StepFunction.Builder> keysOf =
        next -> keys.computeIfAbsent(next, unused -> new StepFunction.Builder());
    for (NextSegmentSearch.Found found : topic.sealedSegments().next(from)) {
      long low = found.from();
      long high = found.to();
      SealedSegment next = found.next();
      if (next != null) {
        keysOf.apply(new Next(next.segment(), next.end(), next.replicas())).add(low, high, 0);
        continue;
      }
      for (ActiveRange range : topic.rangesOver(low, high)) {
        keysOf
            .apply(new Next(range.segment(), SegmentLocation.OPEN, List.of(range.writer())))
            .add(Math.max(low, range.keys().from()), Math.min(high, range.keys().to()), 0);
      }
    }

    List<SegmentLocation> locations = new ArrayList<>();
    keys.forEach(
        (next, steps) ->
            locations.add(
                SegmentLocation.of(
                    next.segment(), next.end(), new KeySet(steps.build()), next.sources())));
    return locations;
  }
}
