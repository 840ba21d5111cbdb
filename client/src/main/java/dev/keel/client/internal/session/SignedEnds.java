package dev.keel.client.internal.session;

import dev.keel.protocol.codec.WireInput;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The latest {@link SignedEnd} for each range that this client's members have read. */
public final class SignedEnds {

  /** About 8 MiB. Beyond that all are dropped, and coordinators ask the topics until more come. */
  private static final int MAX_ENDS = 1 << 16;

  /** A broker decodes only so many elements of a request. It asks the topics about the rest. */
  private static final int MAX_PER_COMMIT = WireInput.MAX_CLIENT_ELEMENTS / 2;

  /** By the first of their keys, which do not overlap. */
  private final Map<TopicId, NavigableMap<Long, SignedEnd>> byTopic = new HashMap<>();

  private int count;

  /** A key's positions rise for life, so of two overlapping ends the higher is the later. */
  public void add(SignedEnd signedEnd) {
    if (count >= MAX_ENDS) {
      byTopic.clear();
      count = 0;
    }
    KeyRange keys = signedEnd.keys();
    var known = byTopic.computeIfAbsent(signedEnd.topic(), unused -> new TreeMap<>());
    Collection<SignedEnd> overlapping = overlapping(known, keys.from(), keys.to()).values();
    if (overlapping.stream().allMatch(other -> other.end() <= signedEnd.end())) {
      count += 1 - overlapping.size();
      overlapping.clear();
      known.put(keys.from(), signedEnd);
    }
  }

  /** The same, with those that the cursor has brought. They are unchecked, so none is kept. */
  public List<SignedEnd> of(DecodedCursor cursor, List<SignedEnd> brought) {
    if (brought.isEmpty()) {
      return of(cursor);
    }
    SignedEnds both = new SignedEnds();
    brought.forEach(both::add);
    of(cursor).forEach(both::add);
    return both.of(cursor);
  }

  /** Those that speak of a cursor's keys, in the order that a commit needs. */
  public List<SignedEnd> of(DecodedCursor cursor) {
    Set<SignedEnd> found = new LinkedHashSet<>();
    cursor
        .positions()
        .forEach(
            (topic, positions) -> {
              var known = byTopic.getOrDefault(topic, Collections.emptyNavigableMap());
              for (StepFunction.Step step : positions.present()) {
                found.addAll(overlapping(known, step.from(), step.to()).values());
              }
            });
    return found.stream().limit(MAX_PER_COMMIT).toList();
  }

  private static Map<Long, SignedEnd> overlapping(
      NavigableMap<Long, SignedEnd> known, long from, long to) {
    Map.Entry<Long, SignedEnd> before = known.floorEntry(from);
    return known.subMap(
        before != null && before.getValue().keys().contains(from) ? before.getKey() : from, to);
  }
}
