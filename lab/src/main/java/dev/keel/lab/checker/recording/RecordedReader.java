package dev.keel.lab.checker.recording;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Done;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.Operation.Finish;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.Operation.Read;
import dev.keel.lab.checker.Operation.Skip;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A reader outside any group. It makes one call at a time. */
public final class RecordedReader implements AutoCloseable {
  private final HistoryRecorder recorder;
  private final String name;
  private final Reader reader;
  private int received;

  private RecordedReader(HistoryRecorder recorder, String name, Reader reader) {
    this.recorder = recorder;
    this.name = name;
    this.reader = reader;
  }

  public static CompletableFuture<Result<RecordedReader>> open(
      HistoryRecorder recorder, InternalClient client, String topic, RecordedStart recordedStart) {
    String name = "reader-" + recorder.now();
    return recorder
        .record(
            name,
            () -> client.read(topic, recordedStart.start()),
            (call, reader) -> new Open(call, topic, recordedStart.beginning()))
        .thenApply(opened -> opened.map(reader -> new RecordedReader(recorder, name, reader)));
  }

  public CompletableFuture<Result<PollResult>> poll(int max, Duration wait) {
    return recorder.record(
        name,
        () -> reader.poll(max, wait).thenApply(this::take),
        (call, page) -> new Read(call, page.map(PollResult::events).orElse(List.of())));
  }

  public CompletableFuture<Result<Done>> skipExpired() {
    return recorder.record(name, reader::skipExpired, (call, done) -> new Skip(call));
  }

  /** Says that the last produce is over, and that this reader has been given time to get to it. */
  public void finish() {
    recorder.add(new Finish(recorder.moment(name)));
  }

  @Override
  public void close() {
    reader.close();
  }

  private PollResult take(Page page) {
    received += page.records().size();
    CursorRef cursorRef = new CursorRef(name, received, recorder.now());
    return new PollResult(recorder.eventsOf(page.records()), page.cursor(), cursorRef, false);
  }
}
