package dev.keel.lab.cluster.process.grpc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.ReadStart;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.protocol.cursor.DecodedCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Records what an application sees of a driver's client. Any failure fails the test. */
final class RecordedDriver implements AutoCloseable {
  private final ClientDriver driver;
  private final HistoryRecorder recorder;
  private final String topic;
  private final String name;
  private int received;

  /** Its group has the name of its topic. */
  RecordedDriver(ClientDriver driver, HistoryRecorder recorder, String topic, String role) {
    this.driver = driver;
    this.recorder = recorder;
    this.topic = topic;
    this.name = topic + "-" + role;
  }

  /** Sends records that are numbered from {@code from} up to {@code to}, over fifty keys. */
  void send(int from, int to) {
    List<NewRecord> records = new ArrayList<>();
    List<Object> asJson = new ArrayList<>();
    for (int i = from; i < to; i++) {
      String key = "ship-" + i % 50;
      Map<String, String> headers = i % 3 == 0 ? Map.of("port", "Málaga") : Map.of();
      records.add(new NewRecord(Bytes.utf8(key), Bytes.utf8("é" + i), headers));
      asJson.add(List.of(key, "é" + i, headers));
    }
    var unused =
        recorder.produceAll(
            name,
            topic,
            records,
            () -> {
              JsonNode ids = driver.call("send", topic, asJson);
              assertThat(ids).hasSize(to - from).noneMatch(JsonNode::isObject);
              return CompletableFuture.completedFuture(ids);
            });
  }

  void join() {
    record(call -> new Operation.Join(call, topic, List.of(topic)), "join", topic, topic, 300_000);
  }

  /** Polls and commits, and gives the number of records that it may bill. */
  int bill() {
    long invoked = recorder.now();
    JsonNode batch = driver.call("poll");
    CallRecord fetch = since(invoked);
    List<AppRecord> events = take(batch);
    var issuer =
        requireNonNull(
            DecodedCursor.of(DecodedCursor.parse(batch.get("cursor").asText())).issuer());
    recorder.add(new Operation.Fetch(fetch, topic, null, issuer.generation(), events));
    if (!events.isEmpty()) {
      var cursor = new CursorRef(name, received, recorder.now());
      assertThat(
              record(call -> new Operation.Commit(call, topic, null, cursor), "commit").asBoolean())
          .isTrue();
    }
    return events.size();
  }

  void leave() {
    record(call -> new Operation.Leave(call, topic), "leave");
  }

  /** Reads on until it has had so many records in all. */
  void readUpTo(int count) {
    if (received == 0) {
      record(
          call -> new Operation.Open(call, topic, new ReadStart.Earliest()),
          "open",
          topic,
          "earliest");
    }
    while (received < count) {
      long invoked = recorder.now();
      JsonNode batch = driver.call("read");
      recorder.add(new Operation.Read(since(invoked), take(batch)));
    }
  }

  void finishReading() {
    recorder.add(new Operation.Finish(recorder.moment(name)));
  }

  @Override
  public void close() {
    driver.close();
  }

  private JsonNode record(Function<CallRecord, Operation> operation, Object... call) {
    long invoked = recorder.now();
    JsonNode answer = driver.call(call);
    recorder.add(operation.apply(since(invoked)));
    return answer;
  }

  private CallRecord since(long invoked) {
    return new CallRecord(name, invoked, recorder.now(), null);
  }

  private List<AppRecord> take(JsonNode batch) {
    List<ReadRecord> records = new ArrayList<>();
    for (JsonNode record : batch.get("records")) {
      Map<String, String> headers = new HashMap<>();
      record
          .get(4)
          .properties()
          .forEach(header -> headers.put(header.getKey(), header.getValue().asText()));
      records.add(
          new ReadRecord(
              topic,
              RecordId.parse(record.get(0).asText()),
              record.get(1).asLong(),
              Bytes.utf8(record.get(2).asText()),
              Bytes.utf8(record.get(3).asText()),
              headers));
    }
    received += records.size();
    return recorder.eventsOf(records);
  }
}
