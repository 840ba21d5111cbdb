package dev.keel.common;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One of a record's headers. Several may have one name, and a value may be any bytes, or null. */
public record Header(String name, @Nullable Bytes value) {
  public Header {
    requireWhole(name);
  }

  public static Header of(String name, String text) {
    requireWhole(text);
    return new Header(name, Bytes.utf8(text));
  }

  /** The headers of a map, in its order. */
  public static List<Header> listOf(Map<String, String> texts) {
    if (texts.isEmpty()) {
      return List.of();
    }
    List<Header> headers = new ArrayList<>(texts.size());
    texts.forEach((name, text) -> headers.add(of(name, text)));
    return List.copyOf(headers);
  }

  /** The last value of each name. A name is left out if that value is null, or is not UTF-8. */
  public static Map<String, String> textsOf(List<Header> headers) {
    if (headers.isEmpty()) {
      return Map.of();
    }
    Map<String, String> texts = new LinkedHashMap<>();
    for (Header header : headers) {
      Optional<String> text = header.text();
      if (text.isPresent()) {
        texts.put(header.name, text.get());
      } else {
        texts.remove(header.name);
      }
    }
    return Collections.unmodifiableMap(texts);
  }

  /** Empty if the value is null, or is not UTF-8. */
  public Optional<String> text() {
    return value == null ? Optional.empty() : value.asText();
  }

  /** The characters of the name and the bytes of the value. */
  public long length() {
    return (long) name.length() + (value == null ? 0 : value.length());
  }

  /** UTF-8 would turn half a surrogate pair into a question mark. */
  private static void requireWhole(String text) {
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      if (Character.getType(text.codePointAt(i)) == Character.SURROGATE) {
        throw KeelException.refused(
            ErrorCode.BAD_REQUEST, "A header has half a surrogate pair: give it whole text.");
      }
    }
  }
}
