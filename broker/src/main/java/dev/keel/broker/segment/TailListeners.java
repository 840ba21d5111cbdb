package dev.keel.broker.segment;

import dev.keel.protocol.segment.Batch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The listeners of a {@link SegmentTail}, which may be added and removed during a notification. */
final class TailListeners implements SegmentTail.Listener {
  private final Set<SegmentTail.Listener> listeners = new LinkedHashSet<>(2);

  /** A copy, which is made again only after a change. */
  private @Nullable List<SegmentTail.Listener> snapshot;

  void add(SegmentTail.Listener listener) {
    listeners.add(listener);
    snapshot = null;
  }

  boolean isEmpty() {
    return listeners.isEmpty();
  }

  void remove(SegmentTail.Listener listener) {
    listeners.remove(listener);
    snapshot = null;
  }

  @Override
  public void advanced(List<Batch> fresh) {
    for (SegmentTail.Listener listener : snapshot()) {
      listener.advanced(fresh);
    }
  }

  @Override
  public void abandoned() {
    snapshot().forEach(SegmentTail.Listener::abandoned);
  }

  private List<SegmentTail.Listener> snapshot() {
    if (snapshot == null) {
      snapshot = List.copyOf(listeners);
    }
    return snapshot;
  }
}
