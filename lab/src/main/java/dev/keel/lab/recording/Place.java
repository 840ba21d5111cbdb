package dev.keel.lab.recording;

import dev.keel.lab.history.Beginning;
import dev.keel.protocol.cursor.Start;

/** Where to begin reading, as Keel is told it and as the history names it. */
public record Place(Start start, Beginning beginning) {
  public static final Place EARLIEST = new Place(Start.EARLIEST, new Beginning.Earliest());
  public static final Place LATEST = new Place(Start.LATEST, new Beginning.Latest());

  public static Place at(long timestampMillis) {
    return new Place(new Start.At(timestampMillis), new Beginning.Time(timestampMillis));
  }
}
