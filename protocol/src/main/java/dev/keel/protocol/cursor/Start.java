package dev.keel.protocol.cursor;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.codec.Tag;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.KeelException;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** Where a reader, or a group that is new to a topic, begins. */
public sealed interface Start {
  Start EARLIEST = new Earliest();
  Start LATEST = new Latest();

  /** At the oldest record that is kept. */
  @Tag(1)
  record Earliest() implements Start {}

  /** After every record acknowledged so far. */
  @Tag(2)
  record Latest() implements Start {}

  /** At the first record with a timestamp at or after a time. */
  @Tag(3)
  record At(long timestampMillis) implements Start {}

  /** Exactly where a cursor points. */
  @Tag(4)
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
   * Reads {@code earliest}, {@code latest}, a time such as {@code 2027-01-04T15:00:00Z}, or a
   * cursor.
   */
  static Start parse(String text) {
    if (text.equals("earliest")) {
      return EARLIEST;
    }
    if (text.equals("latest")) {
      return LATEST;
    }
    if (!text.matches("\\d{4}-\\d\\d-.*")) {
      return from(Cursor.parse(text));
    }
    try {
      return at(Instant.parse(text));
    } catch (DateTimeParseException e) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "Write a time like 2027-01-04T15:00:00Z, with its zone.");
    }
  }
}
