package dev.keel.protocol.cursor;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.Tag;

/** The wire form of where a reader, or a group that is new to a topic, begins. */
public sealed interface StartPosition {
  StartPosition EARLIEST = new Earliest();
  StartPosition LATEST = new Latest();

  /** At the oldest record that is kept. */
  @Tag(1)
  record Earliest() implements StartPosition {}

  /** After every record acknowledged so far. */
  @Tag(2)
  record Latest() implements StartPosition {}

  /** At the first record with a timestamp at or after a time. */
  @Tag(3)
  record At(long timestampMillis) implements StartPosition {}

  /** Exactly where a cursor points. */
  @Tag(4)
  record From(DecodedCursor cursor) implements StartPosition {
    public From {
      requireNonNull(cursor);
    }
  }
}
