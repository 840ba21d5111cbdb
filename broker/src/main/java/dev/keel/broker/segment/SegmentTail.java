package dev.keel.broker.segment;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Batch;
import java.util.List;

/** The growing end of an active segment, as readers may see it. */
public interface SegmentTail {
  interface Listener {
    /**
     * More is committed, or the writer has stopped with all that it took committed. {@code fresh}
     * is all that has just been announced, so a listener that had the rest need read nothing.
     */
    void advanced(List<Batch> fresh);

    /** The writer has given up. Only the topic's vnode can now say where the segment ends. */
    void abandoned();
  }

  KeyRange keys();

  /** The position after the last record that an unfenced majority has flushed. */
  long committed();

  /**
   * How far listeners have been told of. It follows {@link #committed} within a few milliseconds.
   */
  long announced();

  /** The position after the last record that every follower took while it was not fenced. */
  long onAllFollowers();

  /** Whether {@link #committed} will never rise again. */
  boolean isClosed();

  void addListener(Listener listener);

  void removeListener(Listener listener);
}
