package dev.keel.lab.traffic;

import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Place;
import dev.keel.lab.recording.Received;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;

/** How a member or reader goes about its work. */
record Habits(Stage stage, Dice dice) {
  static final Duration POLL_WAIT = Duration.ofSeconds(1);

  /** Often small, so that cursors fall inside batches. */
  int pollSize() {
    return !stage.calm && dice.oneIn(3) ? dice.from(1, 5) : 1_000;
  }

  /** Members commit when asked or idle, and otherwise only sometimes. */
  boolean commits(Received received, List<Event> unbilled) {
    return received.revoking()
        || (!unbilled.isEmpty() && (stage.calm || received.events().isEmpty() || dice.oneIn(3)));
  }

  /** Whether a member that has fetched ahead commits, or releases, with an older cursor. */
  boolean commitsBehind(Received received) {
    return !stage.calm && dice.oneIn(received.revoking() ? 2 : 10);
  }

  /** A time is that of some record, or just after it, or near the present on either side. */
  Place anyStart(Station station) {
    long now = station.loop.wallMillis();
    return switch (dice.from(1, 6)) {
      case 1 -> Place.EARLIEST;
      case 2, 3 -> Place.LATEST;
      case 4 -> Place.at(now + dice.from(-3_000, 1_000));
      default ->
          Place.at(station.recorder.anyTimestamp(dice.random()).orElse(now) + dice.from(0, 1));
    };
  }

  boolean quits() {
    return !stage.calm && dice.oneIn(stage.mix.pollsInAStay());
  }

  static boolean hasFailed(Result<?> result, ErrorCode code) {
    return result instanceof Result.Failed<?>(var failure) && failure.code() == code;
  }
}
