package dev.keel.lab.cluster.process.grpc;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.client.ClientOptions;
import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.KeelClient;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Receipt;
import dev.keel.client.RecordId;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Drives the Java client, in this process and only through its public API. */
final class JavaDriver implements ClientDriver {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long SHORTEST_POLL_INTERVAL_MILLIS = 1000;

  private final String servers;
  private final List<KeelClient> clients = new ArrayList<>();
  private final KeelClient client;
  private final Producer producer;
  private @Nullable GroupConsumer consumer;
  private @Nullable Cursor uncommitted;
  private @Nullable Reader reader;

  JavaDriver(String servers) {
    this.servers = servers;
    this.client = connect(ClientOptions.DEFAULT);
    this.producer = client.producer();
  }

  @Override
  public JsonNode call(Object... nameAndArguments) {
    JsonNode call = JSON.valueToTree(nameAndArguments);
    String first = call.path(1).asText();
    try {
      Object answer = Map.of();
      switch (call.get(0).asText()) {
        case "create" ->
            client.admin().createTopic(first, TopicSettings.DEFAULT.withMinRanges(3)).join();
        case "send" -> answer = send(first, call.get(2));
        case "join" -> join(first, call.get(2).asText(), call.get(3).asLong());
        case "poll" -> answer = poll();
        case "commit" -> answer = commit();
        case "leave" -> requireNonNull(consumer).leave().join();
        case "open" -> reader = client.read(first, Start.parse(call.get(2).asText())).join();
        case "read" -> answer = read();
        default -> throw new IllegalArgumentException(call.toString());
      }
      return JSON.valueToTree(answer);
    } catch (CompletionException e) {
      throw (KeelException) requireNonNull(e.getCause());
    }
  }

  @Override
  public void close() {
    clients.forEach(KeelClient::close);
  }

  private KeelClient connect(ClientOptions options) {
    clients.add(KeelClient.connect(servers, options));
    return clients.getLast();
  }

  /** Gives each record's id, or its failure. */
  private List<Object> send(String topic, JsonNode records) {
    List<CompletableFuture<Receipt>> sends = new ArrayList<>();
    for (JsonNode record : records) {
      Map<String, String> headers = new HashMap<>();
      record.path(2).properties().forEach(h -> headers.put(h.getKey(), h.getValue().asText()));
      sends.add(
          producer.send(
              topic,
              new NewRecord(
                  Bytes.utf8(record.get(0).asText()),
                  Bytes.utf8(record.get(1).asText()),
                  headers)));
    }
    return sends.stream().map(JavaDriver::resultOf).toList();
  }

  private void join(String group, String topic, long maxPollMillis) {
    Duration interval = Duration.ofMillis(Math.max(maxPollMillis, SHORTEST_POLL_INTERVAL_MILLIS));
    KeelClient own = connect(ClientOptions.DEFAULT.withMaxPollInterval(interval));
    consumer = own.join(group, List.of(topic), Start.EARLIEST).join();
  }

  private Object poll() {
    Delivery delivery = requireNonNull(consumer).poll(100, Duration.ofMillis(200)).join();
    if (!delivery.records().isEmpty()) {
      uncommitted = delivery.cursor();
    }
    return describe(delivery.records(), delivery.cursor());
  }

  /** Whether the records polled since the last commit are this member's to bill. */
  private boolean commit() {
    Cursor cursor = requireNonNull(uncommitted);
    uncommitted = null;
    try {
      requireNonNull(consumer).commit(cursor).join();
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof KeelException failure
          && failure.code() == ErrorCode.UNKNOWN_MEMBER
          && failure.outcome() == Outcome.REFUSED) {
        return false;
      }
      throw e;
    }
  }

  private Object read() {
    Page page = requireNonNull(reader).poll(500, Duration.ofSeconds(1)).join();
    return describe(page.records(), page.cursor());
  }

  private static Object resultOf(CompletableFuture<Receipt> send) {
    try {
      return send.join().id().map(RecordId::toString).orElse("");
    } catch (CompletionException e) {
      var failure = (KeelException) requireNonNull(e.getCause());
      return Map.of(
          "code", failure.code(), "outcome", failure.outcome().name().toLowerCase(Locale.ROOT));
    }
  }

  private static Object describe(List<ReadRecord> records, Cursor cursor) {
    List<List<Object>> rows = new ArrayList<>();
    for (ReadRecord r : records) {
      rows.add(
          List.of(
              r.id().toString(),
              r.timestampMillis(),
              r.key().toUtf8(),
              r.value().toUtf8(),
              r.headers()));
    }
    return Map.of("records", rows, "cursor", cursor.toString());
  }
}
