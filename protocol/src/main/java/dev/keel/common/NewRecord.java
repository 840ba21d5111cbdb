package dev.keel.common;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** A record to publish. Records with the same key are read in the order of their acknowledgment. */
public record NewRecord(Bytes key, Bytes value, Map<String, String> headers) {
  /** A header of a few bytes takes over a hundred in every reader. */
  public static final int MAX_HEADERS = 1000;

  public NewRecord {
    if (headers.size() > MAX_HEADERS) {
      throw KeelException.refused(ErrorCode.TOO_LARGE, "A record may have at most 1,000 headers.");
    }
    // The record is packed later and on another thread, when its sender may have reused the map.
    headers =
        headers.isEmpty() ? Map.of() : Collections.unmodifiableMap(new LinkedHashMap<>(headers));
  }

  public static NewRecord of(String key, String value) {
    return new NewRecord(Bytes.utf8(key), Bytes.utf8(value), Map.of());
  }
}
