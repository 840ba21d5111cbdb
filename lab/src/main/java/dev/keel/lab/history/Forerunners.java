package dev.keel.lab.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** For each record of one key, the nearest that surely lie before it. */
final class Forerunners {
  /** Of the records known to be stored by each time, the one that was sent last. */
  private final NavigableMap<Long, Sent> latestKnown = new TreeMap<>();

  private final Map<Sent, Sent> previousOfProducer = new HashMap<>();

  Forerunners(Log log) {
    Map<Integer, Sent> latestOfProducer = new HashMap<>();
    for (Sent record : log.sent()) {
      Sent previous =
          record.isAcknowledged() ? latestOfProducer.put(record.producer(), record) : null;
      if (previous != null) {
        previousOfProducer.put(record, previous);
      }
      latestKnown.tailMap(record.knownNanos()).clear();
      latestKnown.put(record.knownNanos(), record);
    }
  }

  List<Sent> of(Sent record) {
    Map.Entry<Long, Sent> known = latestKnown.lowerEntry(record.offeredNanos());
    return Stream.of(known == null ? null : known.getValue(), previousOfProducer.get(record))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }
}
