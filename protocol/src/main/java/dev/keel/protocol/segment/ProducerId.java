package dev.keel.protocol.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;

/** Names a source of numbered records, so that one which is sent twice is stored once. */
public record ProducerId(long value) {
  /** The identity of every producer that goes by this name. */
  public static ProducerId named(String name) {
    return new ProducerId(Hashing.xxh3_64().hashBytesToLong(name.getBytes(UTF_8)));
  }
}
