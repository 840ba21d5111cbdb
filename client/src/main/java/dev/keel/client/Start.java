package dev.keel.client;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.cursor.DecodedCursor;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** Where a reader, or a group that is new to a topic, begins. */
public sealed interface Start {
  Start EARLIEST = new Earliest();
  Start LATEST = new Latest();

  /** At the oldest record that is kept. */
  record Earliest() implements Start {}

  /** After every record acknowledged so far. */
  record Latest() implements Start {}

  /** At the first record whose timestamp is at or after a time. */
  record At(long timestampMillis) implements Start {}

  /** Exactly where a cursor points. */
  record From(Cursor cursor) implements Start {
    public From {
      requireNonNull(cursor);
    }
  }

  static Start at(Instant time) {
    return new At(time.toEpochMilli());
  }

  static Start from(Cursor cursor) {
    return new From(cursor);
  }

  /**
   * Parses {@code earliest}, {@code latest}, a time such as {@code 2027-01-04T15:00:00Z}, or a
   * cursor's text. A damaged cursor throws a {@link KeelException} with {@code INVALID_CURSOR}.
   */
  static Start parse(String text) {
    if (text.equals("earliest")) {
      return EARLIEST;
    }
    if (text.equals("latest")) {
      return LATEST;
    }
    if (!text.matches("\\d{4}-\\d\\d-.*")) {
      return from(DecodedCursor.parse(text));
    }
    try {
      return at(Instant.parse(text));
    } catch (DateTimeParseException e) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "Write a time like 2027-01-04T15:00:00Z, with its zone.");
    }
  }
}
