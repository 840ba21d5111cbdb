package dev.keel.simulator;

import static dev.keel.protocol.Invariant.check;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What joins the machines: it finds them by name, and keeps track of frames that cannot pass. */
final class Fabric {
  private final Timeline timeline;
  private final Map<String, NetworkCard> cards = new LinkedHashMap<>();
  private final Set<Pipe> stalled = new LinkedHashSet<>();
  private final NetworkCard nowhere;

  Fabric(Timeline timeline) {
    this.timeline = timeline;
    this.nowhere = new NetworkCard(timeline, this);
  }

  NetworkCard attach(String name) {
    var card = new NetworkCard(timeline, this);
    check(cards.put(name, card) == null, "each machine has a name of its own");
    return card;
  }

  /** An unknown name leads to a machine where nothing listens. */
  NetworkCard find(String name) {
    return cards.getOrDefault(name, nowhere);
  }

  void stall(Pipe pipe) {
    stalled.add(pipe);
  }

  void heal() {
    cards.values().forEach(NetworkCard::heal);
    retryStalled();
  }

  void clearDelays() {
    cards.values().forEach(NetworkCard::clearDelays);
  }

  void retryStalled() {
    stalled.forEach(Pipe::retry);
    stalled.clear();
  }
}
