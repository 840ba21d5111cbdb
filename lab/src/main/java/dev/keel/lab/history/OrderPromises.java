package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Receiving;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each key's log agrees with all that clients could tell of the order of its records. */
record OrderPromises(History history, Findings findings) {
  void check() {
    Map<Event, Long> firstSeen = new HashMap<>();
    history
        .all(Receiving.class)
        .forEach(
            page ->
                page.events()
                    .forEach(event -> firstSeen.merge(event, page.call().returned(), Math::min)));
    for (Key key : history.keys()) {
      List<Event> log =
          history.logOf(key).stream()
              .filter(event -> history.produceOf(event).isPresent())
              .toList();
      checkAcrossProducers(log, firstSeen);
      checkEachProducer(log);
    }
  }

  /** A record that was acknowledged or seen lies before every record sent after that. */
  private void checkAcrossProducers(List<Event> log, Map<Event, Long> firstSeen) {
    Event sentLast = null;
    for (Event event : log) {
      Call produce = produceOf(event);
      long seen = firstSeen.getOrDefault(event, Long.MAX_VALUE);
      long known = produce.isOk() ? Math.min(seen, produce.returned()) : seen;
      if (sentLast != null && known < produceOf(sentLast).invoked()) {
        breach(sentLast, event);
      }
      if (sentLast == null || produce.invoked() > produceOf(sentLast).invoked()) {
        sentLast = event;
      }
    }
  }

  /** One producer's ok records lie in the order of both their sending and their acknowledgment. */
  private void checkEachProducer(List<Event> log) {
    Map<String, Event> latest = new HashMap<>();
    for (Event event : log) {
      Call produce = produceOf(event);
      Event before = produce.isOk() ? latest.put(produce.client(), event) : null;
      if (before != null
          && (produce.invoked() < produceOf(before).invoked()
              || produce.returned() < produceOf(before).returned())) {
        breach(before, event);
      }
    }
  }

  private void breach(Event first, Event second) {
    findings.breach(
        Promise.ACKNOWLEDGMENT_ORDER,
        "%s (%s) lies before %s (%s)"
            .formatted(first, produceOf(first), second, produceOf(second)));
  }

  private Call produceOf(Event event) {
    return history.produceOf(event).orElseThrow();
  }
}
