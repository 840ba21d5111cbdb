package dev.keel.broker.segment;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Batch;
import java.util.List;

/**
 * A reader's view of the growing end of an active segment. Its committed position is Kafka's high
 * watermark.
 */
public interface SegmentTail {
  interface Listener {
    /**
     * More records are committed, or the writer has stopped with all its records committed. {@code
     * fresh} holds the batches just announced, so a listener that is caught up needs no read.
     */
    void advanced(List<Batch> fresh);

    /** The writer has abandoned the segment. Only the topic's vnode can now say where it ends. */
    void abandoned();
  }

  KeyRange keys();

  /** The position after the last record that an unfenced majority has flushed. */
  long committed();

  /**
   * The position announced to listeners. It follows {@link #committed} within a few milliseconds.
   */
  long announced();

  /** The position after the last record that every follower flushed while it was not fenced. */
  long onAllFollowers();

  /** Whether {@link #committed} will never rise again. */
  boolean isClosed();

  void addListener(Listener listener);

  void removeListener(Listener listener);
}
