package dev.keel.lab.traffic;

import dev.keel.client.read.ReadRecord;
import dev.keel.client.read.Reader;
import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedReader;
import dev.keel.lab.traffic.Bookmarks.Bookmark;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads, once all else is over, from every bookmark and then from the start of every topic. */
final class Audit {
  private static final Duration WAIT = Duration.ofMillis(200);

  private final Stage stage;
  private final Station station;
  private int unfinished;

  Audit(Stage stage, Station station) {
    this.stage = stage;
    this.station = station;
    List<Bookmark> sample =
        station.dice.some(Math.min(3, stage.bookmarks().size()), stage.bookmarks());
    this.unfinished = sample.size() + stage.lasting.size();
    station.loop.execute(
        () -> {
          sample.forEach(this::resume);
          stage.lasting.forEach(this::readAll);
        });
  }

  boolean isDone() {
    return unfinished == 0;
  }

  private void resume(Bookmark bookmark) {
    station.then(
        RecordedReader.open(station.recorder, station.keel, bookmark.topic(), bookmark.place()),
        opened -> {
          if (opened instanceof Result.Ok<RecordedReader>(var reader)) {
            readOn(bookmark.topic(), reader, new HashSet<>());
          } else {
            unfinished--;
          }
        });
  }

  private void readOn(String topic, RecordedReader reader, Set<Event> received) {
    station.then(
        reader.poll(Integer.MAX_VALUE, WAIT),
        result -> {
          if (result instanceof Result.Ok<Received>(var page)) {
            received.addAll(page.events());
          }
          if (stage.hasLastWordsOf(topic, received)) {
            reader.finish();
            end(reader);
          } else if (Habits.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
            end(reader);
          } else {
            readOn(topic, reader, received);
          }
        });
  }

  private void end(RecordedReader reader) {
    reader.close();
    unfinished--;
  }

  private void readAll(String topic) {
    station.then(
        station.keel.read(topic, Start.EARLIEST),
        reader -> readAll(topic, reader, new ArrayList<>()));
  }

  private void readAll(String topic, Reader reader, List<ReadRecord> records) {
    station.then(
        reader.poll(Integer.MAX_VALUE, WAIT),
        page -> {
          records.addAll(page.records());
          if (page.records().isEmpty()
              && stage.hasLastWordsOf(topic, new HashSet<>(station.recorder.eventsOf(records)))) {
            station.recorder.audit(records);
            reader.close();
            unfinished--;
          } else {
            readAll(topic, reader, records);
          }
        });
  }
}
