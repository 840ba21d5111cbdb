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
    headers.forEach(
        (name, text) -> {
          if (hasLoneSurrogate(name) || hasLoneSurrogate(text)) {
            throw KeelException.refused(
                ErrorCode.BAD_REQUEST, "A header has half a surrogate pair: give it whole text.");
          }
        });
    // The record is packed later and on another thread, when its sender may have reused the map.
    headers =
        headers.isEmpty() ? Map.of() : Collections.unmodifiableMap(new LinkedHashMap<>(headers));
  }

  public static NewRecord of(String key, String value) {
    return new NewRecord(Bytes.utf8(key), Bytes.utf8(value), Map.of());
  }

  /** UTF-8 would turn it into a question mark. */
  private static boolean hasLoneSurrogate(String text) {
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      if (Character.getType(text.codePointAt(i)) == Character.SURROGATE) {
        return true;
      }
    }
    return false;
  }
}
