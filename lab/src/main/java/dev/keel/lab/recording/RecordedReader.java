package dev.keel.lab.recording;

import dev.keel.client.KeelClient;
import dev.keel.client.read.Page;
import dev.keel.client.read.Reader;
import dev.keel.lab.history.Mark;
import dev.keel.lab.history.Operation.Finish;
import dev.keel.lab.history.Operation.Open;
import dev.keel.lab.history.Operation.Read;
import dev.keel.lab.history.Operation.Skip;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A reader outside any group. It makes one call at a time. */
public final class RecordedReader implements AutoCloseable {
  private final Recorder recorder;
  private final String name;
  private final Reader reader;
  private int received;

  private RecordedReader(Recorder recorder, String name, Reader reader) {
    this.recorder = recorder;
    this.name = name;
    this.reader = reader;
  }

  public static CompletableFuture<Result<RecordedReader>> open(
      Recorder recorder, KeelClient client, String topic, Place place) {
    String name = "reader-" + recorder.now();
    return recorder
        .record(
            name,
            () -> client.read(topic, place.start()),
            (call, reader) -> new Open(call, topic, place.beginning()))
        .thenApply(opened -> opened.map(reader -> new RecordedReader(recorder, name, reader)));
  }

  public CompletableFuture<Result<Received>> poll(int max, Duration wait) {
    return recorder.record(
        name,
        () -> reader.poll(max, wait).thenApply(this::take),
        (call, page) -> new Read(call, page.map(Received::events).orElse(List.of())));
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

  private Received take(Page page) {
    received += page.records().size();
    Mark mark = new Mark(name, received, recorder.now());
    return new Received(recorder.eventsOf(page.records()), page.cursor(), mark, false);
  }
}
