package dev.keel.gateway.json;

import dev.keel.client.ReadRecord;
import dev.keel.common.Bytes;
import dev.keel.common.Header;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record that has been read. Its key and its value are each text if they are valid UTF-8, and
 * base64 if not. The last three fields are left out of a record that has no use for them.
 *
 * @param timestamp when the writer appended the record, in milliseconds since 1970
 */
public record RecordJson(
    String topic,
    String id,
    long timestamp,
    @Nullable String key,
    @Nullable String keyBase64,
    @Nullable String value,
    @Nullable String valueBase64,
    Map<String, String> headers,
    @Nullable List<HeaderJson> headerList,
    @Nullable Boolean tombstone,
    @Nullable Long eventTime) {

  /** A null header has neither form of its value. */
  public record HeaderJson(String name, @Nullable String value, @Nullable String valueBase64) {
    static HeaderJson of(Header header) {
      String text = header.text().orElse(null);
      return new HeaderJson(header.name(), text, base64Unless(text, header.value()));
    }
  }

  public static RecordJson of(ReadRecord record) {
    String key = record.key().asText().orElse(null);
    String value = record.value().asText().orElse(null);
    List<Header> headers = record.headerList();
    return new RecordJson(
        record.topic(),
        record.id().toString(),
        record.timestampMillis(),
        key,
        base64Unless(key, record.key()),
        value,
        base64Unless(value, record.value()),
        record.headers(),
        headers.isEmpty() ? null : headers.stream().map(HeaderJson::of).toList(),
        record.tombstone() ? true : null,
        record.eventTime().isPresent() ? record.eventTime().getAsLong() : null);
  }

  private static @Nullable String base64Unless(@Nullable String text, @Nullable Bytes bytes) {
    return text != null || bytes == null
        ? null
        : Base64.getEncoder().encodeToString(bytes.toArray());
  }
}
