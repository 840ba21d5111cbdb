package dev.keel.lab.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** For each record of one key, the nearest that surely lie before it. */
final class Predecessors {
  /** Of the records known to be stored by each time, the one that was sent last. */
  private final NavigableMap<Long, SentRecord> latestKnown = new TreeMap<>();

  private final Map<SentRecord, SentRecord> previousOfProducer = new HashMap<>();

  Predecessors(ObservedLog log) {
    Map<Integer, SentRecord> latestOfProducer = new HashMap<>();
    for (SentRecord record : log.sent()) {
      SentRecord previous =
          record.isAcknowledged() ? latestOfProducer.put(record.producer(), record) : null;
      if (previous != null) {
        previousOfProducer.put(record, previous);
      }
      latestKnown.tailMap(record.knownNanos()).clear();
      latestKnown.put(record.knownNanos(), record);
    }
  }

  List<SentRecord> of(SentRecord record) {
    Map.Entry<Long, SentRecord> known = latestKnown.lowerEntry(record.offeredNanos());
    return Stream.of(known == null ? null : known.getValue(), previousOfProducer.get(record))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }
}
