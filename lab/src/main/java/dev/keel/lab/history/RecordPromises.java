package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Audit;
import dev.keel.lab.history.Operation.Produce;
import dev.keel.lab.history.Operation.Receiving;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Nothing is lost, invented or stored twice. */
record RecordPromises(History history, Findings findings) {
  void check() {
    history.all(Produce.class).forEach(this::checkFate);
    history.all(Audit.class).forEach(this::checkDistinct);
    history
        .all(Receiving.class)
        .forEach(page -> page.events().forEach(event -> checkDelivered(event, page.call())));
  }

  private void checkFate(Produce produce) {
    boolean stored = history.isStored(produce.event());
    if (produce.call().isRefused()) {
      findings.reach(HardCase.REFUSED_PRODUCE);
    } else if (produce.call().isUnknown()) {
      findings.reach(stored ? HardCase.UNKNOWN_PRODUCE_STORED : HardCase.UNKNOWN_PRODUCE_DROPPED);
    } else if (stored) {
      findings.reach(HardCase.ACKNOWLEDGED_PRODUCE);
    } else {
      findings.breach(Promise.NO_LOSS, "The audit lacks " + produce);
    }
  }

  private void checkDistinct(Audit audit) {
    Set<Event> seen = new HashSet<>();
    for (Event event : audit.events()) {
      if (!seen.add(event)) {
        findings.breach(Promise.STORED_ONCE, "The audit found %s twice".formatted(event));
      }
    }
  }

  private void checkDelivered(Event event, Call delivery) {
    Optional<Call> produce = history.produceOf(event);
    if (produce
        .filter(sent -> !sent.isRefused() && sent.invoked() <= delivery.returned())
        .isEmpty()) {
      findings.breach(
          Promise.NO_INVENTION,
          "%s got %s, whose produce is %s".formatted(delivery, event, produce));
    } else if (!history.isStored(event)) {
      findings.breach(
          Promise.STORED_ONCE, "%s got %s, which then vanished".formatted(delivery, event));
    }
  }
}
