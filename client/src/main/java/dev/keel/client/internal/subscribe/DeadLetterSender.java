package dev.keel.client.internal.subscribe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keel.client.Producer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Receipt;
import dev.keel.client.SubscribeOptions;
import dev.keel.common.ErrorCode;
import dev.keel.common.Header;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Copies a record that keeps failing to the dead-letter topic, with headers that say why. */
public record DeadLetterSender(
    Producer producer, String group, SubscribeOptions.DeadLetter policy) {
  private static final int MAX_ERROR_CHARS = 500;

  CompletableFuture<Receipt> send(ReadRecord record, Throwable thrown) {
    String error = describe(thrown);
    Map<String, String> reasons = new LinkedHashMap<>();
    reasons.put("keel-topic", record.topic());
    reasons.put("keel-id", record.id().toString());
    reasons.put("keel-group", group);
    String cut = error.substring(0, Math.min(error.length(), MAX_ERROR_CHARS));
    // Encoding replaces half a surrogate pair, which a header may not have.
    reasons.put("keel-error", new String(cut.getBytes(UTF_8), UTF_8));
    List<Header> headers = new ArrayList<>(record.headerList());
    headers.removeIf(header -> reasons.containsKey(header.name()));
    headers.addAll(Header.listOf(reasons));
    // A record at the size limit has no room for more headers, and must not be stuck for that.
    return send(record, headers.size() <= NewRecord.MAX_HEADERS ? headers : record.headerList())
        .exceptionallyCompose(
            failure ->
                failure instanceof KeelException keel && keel.code() == ErrorCode.TOO_LARGE
                    ? send(record, record.headerList())
                    : CompletableFuture.failedFuture(failure));
  }

  /** Its text is the application's code, which may throw or give none. */
  private static String describe(Throwable thrown) {
    try {
      return requireNonNull(thrown.toString());
    } catch (Throwable unprintable) {
      return thrown.getClass().getName();
    }
  }

  private CompletableFuture<Receipt> send(ReadRecord record, List<Header> headers) {
    return producer.send(policy.topic(), record.toNewRecord().withHeaderList(headers));
  }
}
