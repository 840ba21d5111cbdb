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
  private @Nullable List<Tail.Listener> roll;

  void add(Tail.Listener listener) {
    listeners.add(listener);
    roll = null;
  }

  void remove(Tail.Listener listener) {
    listeners.remove(listener);
    roll = null;
  }

  @Override
  public void advanced(List<Batch> fresh) {
    for (Tail.Listener listener : roll()) {
      listener.advanced(fresh);
    }
  }

  @Override
  public void abandoned() {
    roll().forEach(Tail.Listener::abandoned);
  }

  private List<Tail.Listener> roll() {
    if (roll == null) {
      roll = List.copyOf(listeners);
    }
    return roll;
  }
}
