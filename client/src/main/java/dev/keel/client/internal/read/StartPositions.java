package dev.keel.client.internal.read;

import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;

/** Converts an application's {@link Start} to its wire form. */
public final class StartPositions {
  private StartPositions() {}

  public static StartPosition of(Start start) {
    return switch (start) {
      case Start.Earliest earliest -> StartPosition.EARLIEST;
      case Start.Latest latest -> StartPosition.LATEST;
      case Start.At(long timestampMillis) -> new StartPosition.At(timestampMillis);
      case Start.From(Cursor cursor) -> new StartPosition.From(DecodedCursor.of(cursor));
    };
  }
}
