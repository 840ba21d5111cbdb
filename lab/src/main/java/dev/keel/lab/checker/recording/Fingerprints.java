package dev.keel.lab.checker.recording;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.TopicKey;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/** Names records in few characters: a short text by itself, and anything else by its hash. */
final class Fingerprints {
  private static final int LONGEST_TEXT = 100;

  private Fingerprints() {}

  static AppRecord of(String topic, NewRecord record) {
    String headers = record.headers().isEmpty() ? "" : "+" + of(record.headers());
    return new AppRecord(new TopicKey(topic, of(record.key())), of(record.value()) + headers);
  }

  private static String of(Map<String, String> headers) {
    return of(Bytes.utf8(new TreeMap<>(headers).toString()));
  }

  private static String of(Bytes bytes) {
    if (bytes.length() <= LONGEST_TEXT) {
      String text = bytes.toUtf8();
      if (Bytes.utf8(text).equals(bytes)) {
        return text;
      }
    }
    long hash = Hashing.xxh3_64().hashBytesToLong(bytes.array(), bytes.offset(), bytes.length());
    return "#" + bytes.length() + ":" + HexFormat.of().toHexDigits(hash);
  }
}
