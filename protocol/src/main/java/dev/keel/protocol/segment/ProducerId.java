package dev.keel.protocol.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.random.RandomGenerator;

/**
 * Identifies a producer, so that a record that it sends twice is stored once. Ids made from a name
 * are negative.
 */
public record ProducerId(long value) implements Comparable<ProducerId> {
  /** The identity of every producer that goes by this name. */
  public static ProducerId named(String name) {
    return new ProducerId(Hashing.xxh3_64().hashBytesToLong(name.getBytes(UTF_8)) | Long.MIN_VALUE);
  }

  /** An identity for one run of one producer. */
  public static ProducerId anonymous(RandomGenerator random) {
    return new ProducerId(random.nextLong() >>> 1);
  }

  public boolean isNamed() {
    return value < 0;
  }

  @Override
  public int compareTo(ProducerId other) {
    return Long.compare(value, other.value);
  }
}
