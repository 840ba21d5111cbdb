package dev.keel.common;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A record to publish. Records with the same key are read in the order of their acknowledgment.
 *
 * @param headerList every header, in order
 * @param tombstone whether the value is null, as opposed to empty. {@code value} is then empty
 * @param eventTime the producer's own time, in milliseconds since 1970. Keel only carries it:
 *     retention, lag and a start from a time go by the time of the append
 */
public record NewRecord(
    Bytes key, Bytes value, List<Header> headerList, boolean tombstone, OptionalLong eventTime) {
  /** A header of a few bytes takes over a hundred in every reader. */
  public static final int MAX_HEADERS = 1000;

  public NewRecord {
    requireNonNull(eventTime, "eventTime");
    if (headerList.size() > MAX_HEADERS) {
      throw KeelException.refused(ErrorCode.TOO_LARGE, "A record may have at most 1,000 headers.");
    }
    if (tombstone && value.length() > 0) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "A tombstone has no value: leave out one of the two.");
    }
    // The record is packed later and on another thread, when its sender may have reused the list.
    headerList = List.copyOf(headerList);
  }

  public NewRecord(Bytes key, Bytes value, Map<String, String> headers) {
    this(key, value, Header.listOf(headers), false, OptionalLong.empty());
  }

  public static NewRecord of(String key, String value) {
    return new NewRecord(Bytes.utf8(key), Bytes.utf8(value), Map.of());
  }

  /** A record with a null value, which by convention says that its key is deleted. */
  public static NewRecord tombstoneOf(Bytes key) {
    return new NewRecord(key, Bytes.EMPTY, List.of(), true, OptionalLong.empty());
  }

  public NewRecord withHeaderList(List<Header> headers) {
    return new NewRecord(key, value, headers, tombstone, eventTime);
  }

  public NewRecord withEventTime(long millis) {
    return new NewRecord(key, value, headerList, tombstone, OptionalLong.of(millis));
  }

  /** The headers {@linkplain Header#textsOf as texts}. */
  public Map<String, String> headers() {
    return Header.textsOf(headerList);
  }
}
