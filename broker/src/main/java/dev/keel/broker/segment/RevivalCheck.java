package dev.keel.broker.segment;

import dev.keel.common.Done;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.TopicRequest.ConfirmActive;
import java.time.Duration;

/**
 * Asks a segment's vnode before records that one replica lacks are acknowledged. A revival ends a
 * segment with a fence on that replica alone, and the other two cannot always know that they have
 * been away: a suspended machine may wake with its clocks where they stopped.
 */
final class RevivalCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final DataContext context;
  private final SegmentWriter writer;
  private long confirmed;
  private boolean asking;

  RevivalCheck(DataContext context, SegmentWriter writer) {
    this.context = context;
    this.writer = writer;
    this.confirmed = writer.end();
  }

  /** The records up to here were appended before any revival. */
  long confirmed() {
    return confirmed;
  }

  /** Raises {@link #confirmed} to at least a position, and then has the writer advance. */
  void confirm(long position) {
    if (asking || position <= confirmed) {
      return;
    }
    asking = true;
    long end = writer.end();
    context
        .router()
        .call(
            new ConfirmActive(writer.topic(), writer.segment().id()),
            REQUEST_TIMEOUT,
            result -> {
              asking = false;
              if (!(result instanceof Result.Failed<Done>(var failure))) {
                confirmed = end;
              } else if (!failure.isTransient()) {
                writer.abandon();
              }
              writer.advance();
            });
  }
}
