package dev.keel.broker.segment;

import dev.keel.protocol.segment.Batch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tail's listeners, who may come and go while they are being told. */
final class TailListeners implements SegmentTail.Listener {
  private final Set<SegmentTail.Listener> listeners = new LinkedHashSet<>(2);

  /** A copy, which is made again only after a change. */
  private @Nullable List<SegmentTail.Listener> present;

  void add(SegmentTail.Listener listener) {
    listeners.add(listener);
    present = null;
  }

  boolean isEmpty() {
    return listeners.isEmpty();
  }

  void remove(SegmentTail.Listener listener) {
    listeners.remove(listener);
    present = null;
  }

  @Override
  public void advanced(List<Batch> fresh) {
    for (SegmentTail.Listener listener : present()) {
      listener.advanced(fresh);
    }
  }

  @Override
  public void abandoned() {
    present().forEach(SegmentTail.Listener::abandoned);
  }

  private List<SegmentTail.Listener> present() {
    if (present == null) {
      present = List.copyOf(listeners);
    }
    return present;
  }
}
