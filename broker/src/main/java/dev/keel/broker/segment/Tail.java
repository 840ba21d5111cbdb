package dev.keel.broker.segment;

import dev.keel.protocol.keys.KeyRange;

/** The growing end of an active segment, as readers may see it. */
public interface Tail {
  interface Listener {
    /** More is committed, or the writer has stopped with all that it took committed. */
    void advanced();

    /** The writer has given up. Only the topic's vnode can now say where the segment ends. */
    void abandoned();
  }

  KeyRange keys();

  /** The position after the last record that an unfenced majority has flushed. */
  long committed();

  /** Whether {@link #committed} will never rise again. */
  boolean isClosed();

  void listen(Listener listener);

  void forget(Listener listener);
}
