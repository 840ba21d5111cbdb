package dev.keel.lab.checker.recording;

import dev.keel.client.Start;
import dev.keel.lab.checker.ReadStart;

/** Where to begin reading, as Keel is told it and as the history names it. */
public record RecordedStart(Start start, ReadStart beginning) {
  public static final RecordedStart EARLIEST =
      new RecordedStart(Start.EARLIEST, new ReadStart.Earliest());
  public static final RecordedStart LATEST =
      new RecordedStart(Start.LATEST, new ReadStart.Latest());

  public static RecordedStart at(long timestampMillis) {
    return new RecordedStart(new Start.At(timestampMillis), new ReadStart.Time(timestampMillis));
  }
}
