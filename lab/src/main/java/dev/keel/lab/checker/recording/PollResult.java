package dev.keel.lab.checker.recording;

import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.ReadStart;
import dev.keel.protocol.cursor.DecodedCursor;
import java.util.List;

/** What one poll or fetch gave, with its cursor and the mark that stands for that. */
public record PollResult(
    List<AppRecord> events, Cursor cursor, CursorRef cursorRef, boolean revoking) {
  /** The cursor goes through its text, as it would if an application saved it. */
  public RecordedStart recordedStart() {
    return new RecordedStart(
        Start.from(DecodedCursor.parse(cursor.toString())), new ReadStart.Saved(cursorRef));
  }
}
