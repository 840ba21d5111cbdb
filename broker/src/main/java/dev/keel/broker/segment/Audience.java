package dev.keel.broker.segment;

import dev.keel.protocol.segment.Batch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tail's listeners, who may come and go while they are being told. */
final class Audience implements Tail.Listener {
  private final Set<Tail.Listener> listeners = new LinkedHashSet<>(2);

  /** A copy, which is made again only after a change. */
  private @Nullable List<Tail.Listener> present;

  void add(Tail.Listener listener) {
    listeners.add(listener);
    present = null;
  }

  boolean isEmpty() {
    return listeners.isEmpty();
  }

  void remove(Tail.Listener listener) {
    listeners.remove(listener);
    present = null;
  }

  @Override
  public void advanced(List<Batch> fresh) {
    for (Tail.Listener listener : present()) {
      listener.advanced(fresh);
    }
  }

  @Override
  public void abandoned() {
    present().forEach(Tail.Listener::abandoned);
  }

  private List<Tail.Listener> present() {
    if (present == null) {
      present = List.copyOf(listeners);
    }
    return present;
  }
}
