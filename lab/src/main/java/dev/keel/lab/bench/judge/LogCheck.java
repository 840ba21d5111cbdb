package dev.keel.lab.bench.judge;

import dev.keel.lab.bench.system.Answer;
import java.util.HashMap;
import java.util.Map;

/** Holds one key's log, as the audit read it, against what its feeds and readers were told. */
record LogCheck(Run run, Key key, Breaches breaches) {
  void check() {
    key.events.forEach(this::checkPresence);
    checkOrderOfEachFeed();
    checkOrderInTime();
  }

  private void checkPresence(Event event) {
    boolean stored = event.position != Event.NOT_STORED;
    if (!stored && event.answer == Answer.OK) {
      breaches.add(Breach.LOST, () -> event + " was acknowledged, but is not in the audit");
    }
    if (!stored && event.seenNanos != Waits.NEVER) {
      breaches.add(Breach.VANISHED, () -> event + " was delivered, but is not in the audit");
    }
    if (stored && event.answer == Answer.REFUSED) {
      breaches.add(Breach.INVENTED, () -> event + " was refused, but is stored");
    }
    if (run.precedes(event.seenNanos, event.offeredNanos)) {
      breaches.add(Breach.INVENTED, () -> event + " was delivered before it was offered");
    }
  }

  /** A feed sends in the schedule's order. A publish of unknown outcome may land at any time. */
  private void checkOrderOfEachFeed() {
    Map<Integer, Event> latestOfFeed = new HashMap<>();
    for (Event event : key.log) {
      if (event.answer == Answer.OK) {
        Event latest = latestOfFeed.merge(event.feed, event, (a, b) -> a.id > b.id ? a : b);
        if (latest.id != event.id) {
          breaches.add(
              Breach.LOG_OUT_OF_ORDER,
              () -> event + " is stored behind event " + latest.id + ", which its feed sent later");
        }
      }
    }
  }

  /** What was acknowledged or delivered before another event was offered comes first. */
  private void checkOrderInTime() {
    Event lastOffered = null;
    for (Event event : key.log) {
      Event ahead = lastOffered;
      if (ahead == null || event.offeredNanos > ahead.offeredNanos) {
        lastOffered = event;
      } else if (run.precedes(
          Math.min(event.acknowledgedNanos, event.seenNanos), ahead.offeredNanos)) {
        breaches.add(
            Breach.LOG_OUT_OF_ORDER,
            () ->
                event
                    + " is stored behind event "
                    + ahead.id
                    + ", which was offered once it was known to be stored");
      }
    }
  }
}
