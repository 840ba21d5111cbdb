package dev.keel.lab.traffic;

import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedReader;
import dev.keel.lab.traffic.Bookmarks.Bookmark;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads outside any group for a while, saving cursors, and then starts again somewhere else. */
final class Browser {
  private final Stage stage;
  private final Station station;
  private final Dice dice;
  private final Habits habits;
  private final Set<Event> received = new HashSet<>();
  private @Nullable RecordedReader current;
  private int pollsLeft;

  Browser(Stage stage, Station station) {
    this.stage = stage;
    this.station = station;
    this.dice = station.dice;
    this.habits = new Habits(stage, dice);
  }

  /** A reader that lived through the faults must get to the end as it is. */
  boolean isDone() {
    return current == null;
  }

  void browse() {
    if (stage.calm) {
      return;
    }
    Bookmark start =
        stage.ofRecreatedTopic != null && dice.oneIn(8)
            ? stage.ofRecreatedTopic
            : stage.bookmarks().isEmpty() || dice.oneIn(2)
                ? new Bookmark(dice.any(stage.inUse), habits.anyStart(station))
                : dice.any(stage.bookmarks());
    station.then(
        RecordedReader.open(station.recorder, station.keel, start.topic(), start.place()),
        reader -> {
          if (stage.calm) {
            reader.close();
          } else {
            current = reader;
            pollsLeft = dice.scale(1, 3 * stage.mix.pollsInAStay());
            step(start.topic(), reader);
          }
        },
        this::browse);
  }

  private void step(String topic, RecordedReader reader) {
    if (!stage.lasting.contains(topic)
        ? stage.calm || dice.oneIn(10)
        : !stage.calm && pollsLeft-- == 0) {
      close(reader);
    } else if (stage.lasting.contains(topic) && stage.hasLastWordsOf(topic, received)) {
      reader.finish();
      close(reader);
    } else {
      station.then(
          reader.poll(habits.pollSize(), Habits.POLL_WAIT), got -> handle(topic, reader, got));
    }
  }

  private void handle(String topic, RecordedReader reader, Result<Received> result) {
    Runnable next = () -> step(topic, reader);
    if (result instanceof Result.Ok<Received>(var page)) {
      received.addAll(page.events());
      if (dice.oneIn(10)) {
        stage.mark(stage.saved, new Bookmark(topic, page.place()), dice);
      }
      next.run();
    } else if (Habits.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
      station.then(reader.skipExpired(), skipped -> next.run(), next);
    } else {
      station.rest(next);
    }
  }

  private void close(RecordedReader reader) {
    reader.close();
    current = null;
    received.clear();
    station.rest(this::browse);
  }
}
