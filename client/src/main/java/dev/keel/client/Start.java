package dev.keel.client;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.cursor.DecodedCursor;
import java.time.Instant;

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
   * Parses {@code earliest}, {@code latest}, a time with its zone such as {@code
   * 2027-01-04T15:00:00Z}, a record's timestamp in milliseconds, or a cursor's text. A damaged
   * cursor throws a {@link KeelException} with {@code INVALID_CURSOR}.
   */
  static Start parse(String text) {
    String typed = text.replace("\uFEFF", "").strip();
    if (typed.equalsIgnoreCase("earliest")) {
      return EARLIEST;
    }
    if (typed.equalsIgnoreCase("latest")) {
      return LATEST;
    }
    // A cursor begins with a letter, and has no colon.
    if (typed.matches("\\d.*") || typed.contains(":")) {
      return new At(
          TimeSpellings.parse(typed)
              .orElseThrow(
                  () ->
                      KeelException.refused(
                          ErrorCode.BAD_REQUEST,
                          "Write a time with a real date, its hour and its zone, like 2027-01-04T15:00:00Z, or in milliseconds (not seconds) since 1970, like 1799074800000.")));
    }
    try {
      return from(DecodedCursor.parse(typed));
    } catch (KeelException e) {
      throw KeelException.refused(
          e.code(),
          "The start is a damaged cursor, or no cursor: give earliest, latest, a time like 2027-01-04T15:00:00Z, or a cursor exactly as Keel gave it.");
    }
  }
}
