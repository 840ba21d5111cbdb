package dev.keel.client;

import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.NewRecord;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A record that a reader or a group consumer has received.
 *
 * @param timestampMillis when the writer appended the record
 * @param headerList every header, in the order sent
 * @param tombstone whether the value is null, as opposed to empty. {@code value} is then empty
 * @param eventTime the producer's own time in milliseconds since 1970, if it gave one
 */
public record ReadRecord(
    String topic,
    RecordId id,
    long timestampMillis,
    Bytes key,
    Bytes value,
    List<Header> headerList,
    boolean tombstone,
    OptionalLong eventTime) {
  public ReadRecord(
      String topic,
      RecordId id,
      long timestampMillis,
      Bytes key,
      Bytes value,
      Map<String, String> headers) {
    this(
        topic,
        id,
        timestampMillis,
        key,
        value,
        Header.listOf(headers),
        false,
        OptionalLong.empty());
  }

  /** The headers {@linkplain Header#textsOf as texts}. */
  public Map<String, String> headers() {
    return Header.textsOf(headerList);
  }

  /** The record as it was sent, to publish it elsewhere with nothing lost. */
  public NewRecord toNewRecord() {
    return new NewRecord(key, value, headerList, tombstone, eventTime);
  }
}
