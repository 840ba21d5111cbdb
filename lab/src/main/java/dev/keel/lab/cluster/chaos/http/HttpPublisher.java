package dev.keel.lab.cluster.chaos.http;

import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.traffic.ExternalPublisher;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Publishes over HTTP. */
public record HttpPublisher(RoundRobinHttpClient roundRobinHttpClient)
    implements ExternalPublisher {
  @Override
  public CompletableFuture<Done> post(
      String topic, List<NewRecord> records, @Nullable Numbering numbering) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("records", records.stream().map(HttpPublisher::fieldsOf).toList());
    if (numbering != null) {
      body.put("producer", numbering.producer());
      body.put("sequence", numbering.sequence());
    }
    return roundRobinHttpClient
        .call("POST", "/v1/topics/" + topic + "/records", body)
        .thenApply(count -> Done.DONE);
  }

  private static Map<String, Object> fieldsOf(NewRecord record) {
    Map<String, Object> fields = new LinkedHashMap<>();
    put("key", record.key(), fields);
    put("value", record.value(), fields);
    fields.put("headers", record.headers());
    return fields;
  }

  private static void put(String name, Bytes bytes, Map<String, Object> fields) {
    String text = bytes.toUtf8();
    if (Bytes.utf8(text).equals(bytes)) {
      fields.put(name, text);
    } else {
      fields.put(name + "Base64", Base64.getEncoder().encodeToString(bytes.toArray()));
    }
  }
}
