package dev.keel.runtime;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * Batches the items that one turn of a loop produces for each destination, so that they go in one
 * message.
 */
public final class TurnBatcher<K, T> {
  private final int maxBatchSize;
  private final BiConsumer<K, List<T>> send;
  private final Deferred sending;
  private final SequencedMap<K, List<T>> batches = new LinkedHashMap<>();

  public TurnBatcher(Loop loop, int maxBatchSize, BiConsumer<K, List<T>> send) {
    this.maxBatchSize = maxBatchSize;
    this.send = send;
    this.sending = new Deferred(loop, this::sendAll);
  }

  public void add(K destination, T item) {
    batches.computeIfAbsent(destination, unused -> new ArrayList<>()).add(item);
    sending.request();
  }

  private void sendAll() {
    while (!batches.isEmpty()) {
      Map.Entry<K, List<T>> batch = batches.pollFirstEntry();
      List<T> items = batch.getValue();
      for (int from = 0; from < items.size(); from += maxBatchSize) {
        send.accept(
            batch.getKey(), items.subList(from, Math.min(from + maxBatchSize, items.size())));
      }
    }
  }
}
