package dev.keel.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.client.ReadRecord;
import dev.keel.common.Bytes;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record that has been read. Its key and its value are each text if they are valid UTF-8, and
 * base64 if not.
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
    Map<String, String> headers) {

  public static RecordJson of(ReadRecord record) {
    String key = text(record.key());
    String value = text(record.value());
    return new RecordJson(
        record.topic(),
        record.id().toString(),
        record.timestampMillis(),
        key,
        key == null ? base64(record.key()) : null,
        value,
        value == null ? base64(record.value()) : null,
        record.headers());
  }

  private static @Nullable String text(Bytes bytes) {
    try {
      return UTF_8.newDecoder().decode(bytes.buffer()).toString();
    } catch (CharacterCodingException notText) {
      return null;
    }
  }

  private static String base64(Bytes bytes) {
    return Base64.getEncoder().encodeToString(bytes.toArray());
  }
}
