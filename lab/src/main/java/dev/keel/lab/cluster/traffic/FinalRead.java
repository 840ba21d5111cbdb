package dev.keel.lab.cluster.traffic;

import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedReader;
import dev.keel.lab.cluster.traffic.SavedCursors.Bookmark;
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
final class FinalRead {
  private static final Duration WAIT = Duration.ofMillis(200);

  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final List<Runnable> readingOn = new ArrayList<>();
  private int unfinished;
  private int audited;

  FinalRead(TrafficContext context, ClientProcess clientProcess) {
    this.context = context;
    this.clientProcess = clientProcess;
    List<Bookmark> sample =
        clientProcess.random.some(Math.min(3, context.bookmarks().size()), context.bookmarks());
    this.unfinished = sample.size() + context.inUse.size();
    clientProcess.loop.execute(
        () -> {
          sample.forEach(this::resume);
          context.inUse.forEach(this::readAll);
        });
  }

  boolean isDone() {
    return audited == context.inUse.size();
  }

  private void resume(Bookmark bookmark) {
    clientProcess.then(
        RecordedReader.open(
            clientProcess.recorder, clientProcess.keel, bookmark.topic(), bookmark.recordedStart()),
        opened -> {
          if (opened instanceof Result.Ok<RecordedReader>(var reader)) {
            readOn(bookmark.topic(), reader, new HashSet<>());
          } else {
            finishOne();
          }
        });
  }

  private void readOn(String topic, RecordedReader reader, Set<AppRecord> received) {
    clientProcess.then(
        reader.poll(Integer.MAX_VALUE, WAIT),
        result -> {
          if (result instanceof Result.Ok<PollResult>(var page)) {
            received.addAll(page.events());
          }
          if (context.hasFinalRecordsOf(topic, received)) {
            reader.finish();
            end(reader);
          } else if (ConsumerProfile.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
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
      clientProcess.recorder.conclude();
      readingOn.forEach(Runnable::run);
    }
  }

  private void readAll(String topic) {
    List<ReadRecord> records = new ArrayList<>();
    Consumer<Cursor> report =
        end -> {
          clientProcess.recorder.audit(records);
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
    clientProcess.then(
        clientProcess.keel.read(topic, start), reader -> read(topic, reader, records, atEnd));
  }

  private void read(String topic, Reader reader, List<ReadRecord> records, Consumer<Cursor> atEnd) {
    clientProcess.then(
        reader.poll(Integer.MAX_VALUE, WAIT),
        page -> {
          records.addAll(page.records());
          if (page.records().isEmpty()
              && context.hasFinalRecordsOf(
                  topic, new HashSet<>(clientProcess.recorder.eventsOf(records)))) {
            reader.close();
            atEnd.accept(page.cursor());
          } else {
            read(topic, reader, records, atEnd);
          }
        });
  }
}
