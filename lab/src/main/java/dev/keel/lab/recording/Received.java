package dev.keel.lab.recording;

import dev.keel.lab.history.Beginning;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.Mark;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import java.util.List;

/** What one poll or fetch gave, with its cursor and the mark that stands for that. */
public record Received(List<Event> events, Cursor cursor, Mark mark, boolean revoking) {
  /** The cursor goes through its text, as it would if an application saved it. */
  public Place place() {
    return new Place(Start.from(Cursor.parse(cursor.toString())), new Beginning.Saved(mark));
  }
}
