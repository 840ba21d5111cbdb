package dev.keel.simulator;

import static dev.keel.protocol.Invariant.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The simulated network: it finds machines by name, and keeps track of frames that cannot pass. */
final class Fabric {
  private final Timeline timeline;
  private final Map<String, NetworkCard> cards = new LinkedHashMap<>();
  private final Set<Pipe> stalled = new LinkedHashSet<>();
  private final List<Consumer<Transmission>> taps = new ArrayList<>();
  private final NetworkCard nowhere;
  private Latency usualLatency = Latency.micros(30, 300);
  private long connections;

  Fabric(Timeline timeline) {
    this.timeline = timeline;
    this.nowhere = new NetworkCard("nowhere", timeline, this);
  }

  NetworkCard attach(String name) {
    var card = new NetworkCard(name, timeline, this);
    check(cards.put(name, card) == null, "each machine has a name of its own");
    return card;
  }

  /** An unknown name leads to a machine where nothing listens. */
  NetworkCard find(String name) {
    return cards.getOrDefault(name, nowhere);
  }

  Latency usualLatency() {
    return usualLatency;
  }

  void setUsualLatency(Latency latency) {
    usualLatency = latency;
  }

  long numberConnection() {
    return ++connections;
  }

  void addTap(Consumer<Transmission> tap) {
    taps.add(tap);
  }

  void show(Transmission sent) {
    taps.forEach(tap -> tap.accept(sent));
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
