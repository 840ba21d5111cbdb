package dev.keel.client.internal.subscribe;

import dev.keel.client.ReadRecord;
import dev.keel.common.Cursor;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** For some keys of each topic, the position of the first record that has not been handled. */
record Unhandled(Map<TopicId, StepFunction> firsts) {
  /** What a record's id says of where it lies. */
  record Place(TopicId topic, long keyHash, long position) {
    static Place of(ReadRecord record) {
      ByteBuffer id = ByteBuffer.wrap(record.id().toBytes());
      return new Place(
          new TopicId(id.getLong()), Integer.toUnsignedLong(id.getInt()), id.getLong());
    }
  }

  /** No two of the records of one topic may have the same key hash. */
  static Unhandled from(List<ReadRecord> records) {
    Map<TopicId, StepFunction.Builder> steps = new HashMap<>();
    records.stream()
        .map(Place::of)
        .sorted(Comparator.comparingLong(Place::keyHash))
        .forEach(
            place ->
                steps
                    .computeIfAbsent(place.topic(), unused -> new StepFunction.Builder())
                    .add(place.keyHash(), place.keyHash() + 1, place.position()));
    Map<TopicId, StepFunction> firsts = new HashMap<>();
    steps.forEach((topic, builder) -> firsts.put(topic, builder.build()));
    return new Unhandled(firsts);
  }

  /**
   * A cursor that covers all that this one does, but for those records and their keys' later ones.
   */
  Cursor leaveOutOf(Cursor cursor) {
    DecodedCursor whole = DecodedCursor.of(cursor);
    Map<TopicId, StepFunction> positions = new LinkedHashMap<>(whole.positions());
    positions.replaceAll(
        (topic, steps) -> steps.loweredTo(firsts.getOrDefault(topic, StepFunction.NONE)));
    return new DecodedCursor(positions, whole.issuer());
  }
}
