package dev.keel.lab.traffic;

import dev.keel.client.read.ReadRecord;
import dev.keel.client.read.Reader;
import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedReader;
import dev.keel.lab.traffic.Bookmarks.Bookmark;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads, once all else is over, from some bookmarks and from the start of every topic. A record of
 * unknown outcome may land even now, and be given to a member. So the history is then concluded,
 * and each topic is read on to where it ends after that.
 */
final class Audit {
  private static final Duration WAIT = Duration.ofMillis(200);

  private final Stage stage;
  private final Station station;
  private final List<Runnable> readingOn = new ArrayList<>();
  private int unfinished;
  private int audited;

  Audit(Stage stage, Station station) {
    this.stage = stage;
    this.station = station;
    List<Bookmark> sample =
        station.dice.some(Math.min(3, stage.bookmarks().size()), stage.bookmarks());
    this.unfinished = sample.size() + stage.inUse.size();
    station.loop.execute(
        () -> {
          sample.forEach(this::resume);
          stage.inUse.forEach(this::readAll);
        });
  }

  boolean isDone() {
    return audited == stage.inUse.size();
  }

  private void resume(Bookmark bookmark) {
    station.then(
        RecordedReader.open(station.recorder, station.keel, bookmark.topic(), bookmark.place()),
        opened -> {
          if (opened instanceof Result.Ok<RecordedReader>(var reader)) {
            readOn(bookmark.topic(), reader, new HashSet<>());
          } else {
            finishOne();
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
    finishOne();
  }

  private void finishOne() {
    if (--unfinished == 0) {
      station.recorder.conclude();
      readingOn.forEach(Runnable::run);
    }
  }

  private void readAll(String topic) {
    List<ReadRecord> records = new ArrayList<>();
    Consumer<Cursor> report =
        end -> {
          station.recorder.audit(records);
          audited++;
        };
    read(
        topic,
        Start.EARLIEST,
        records,
        end -> {
          readingOn.add(() -> read(topic, Start.from(end), records, report));
          finishOne();
        });
  }

  /**
   * A new reader gives an empty page only once it has had all that was there when it was opened.
   */
  private void read(String topic, Start start, List<ReadRecord> records, Consumer<Cursor> atEnd) {
    station.then(station.keel.read(topic, start), reader -> read(topic, reader, records, atEnd));
  }

  private void read(String topic, Reader reader, List<ReadRecord> records, Consumer<Cursor> atEnd) {
    station.then(
        reader.poll(Integer.MAX_VALUE, WAIT),
        page -> {
          records.addAll(page.records());
          if (page.records().isEmpty()
              && stage.hasLastWordsOf(topic, new HashSet<>(station.recorder.eventsOf(records)))) {
            reader.close();
            atEnd.accept(page.cursor());
          } else {
            read(topic, reader, records, atEnd);
          }
        });
  }
}
