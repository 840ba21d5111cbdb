package dev.keel.runtime;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/** Gathers what one turn of a loop has for each destination, so that it can go in one message. */
public final class TurnBatcher<K, T> {
  private final int mostInOne;
  private final BiConsumer<K, List<T>> send;
  private final Deferred sending;
  private final SequencedMap<K, List<T>> bundles = new LinkedHashMap<>();

  public TurnBatcher(Loop loop, int mostInOne, BiConsumer<K, List<T>> send) {
    this.mostInOne = mostInOne;
    this.send = send;
    this.sending = new Deferred(loop, this::sendAll);
  }

  public void add(K destination, T item) {
    bundles.computeIfAbsent(destination, unused -> new ArrayList<>()).add(item);
    sending.request();
  }

  private void sendAll() {
    while (!bundles.isEmpty()) {
      Map.Entry<K, List<T>> bundle = bundles.pollFirstEntry();
      List<T> items = bundle.getValue();
      for (int from = 0; from < items.size(); from += mostInOne) {
        send.accept(bundle.getKey(), items.subList(from, Math.min(from + mostInOne, items.size())));
      }
    }
  }
}
