package dev.keel.lab.checker;

import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * When one client agreed to miss what had expired. Its word holds until a later call brings it
 * records, since a library may take that long to find the oldest that are kept.
 */
final class ExpirySkips {
  private final NavigableSet<Long> asked = new TreeSet<>();

  /** When each call that brought records returned, by when it began. */
  private final NavigableMap<Long, Long> pages = new TreeMap<>();

  void ask(long time) {
    asked.add(time);
  }

  void receive(CallRecord page) {
    pages.put(page.invoked(), page.returned());
  }

  /** Whether it had agreed, by a time, to miss a record that was sent at an earlier one. */
  boolean excuse(long offered, long time) {
    Long last = asked.floor(time);
    return last != null && offered <= nextPageAfter(last);
  }

  /** When it was first given records, and so knew where the earliest were. */
  long firstPage() {
    return nextPageAfter(Long.MIN_VALUE);
  }

  /** Whether a call that brought records lay wholly between two times. */
  boolean hasPageBetween(long from, long to) {
    return nextPageAfter(from) <= to;
  }

  private long nextPageAfter(long time) {
    Map.Entry<Long, Long> page = pages.ceilingEntry(time);
    return page == null ? RecordOutcome.NEVER : page.getValue();
  }
}
