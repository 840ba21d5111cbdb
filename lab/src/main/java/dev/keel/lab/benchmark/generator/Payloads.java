package dev.keel.lab.benchmark.generator;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.lab.benchmark.workload.Population;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Makes events' keys and values, and recognises them again. A value is its feed, its number in the
 * schedule, its intended time, a checksum, and then random bytes. The checksum covers the topic and
 * the key too, so a record cannot pass for another's.
 */
public final class Payloads {
  private static final int KEY_BYTES = 16;
  private static final int CHECKSUM_AT = 20;
  private static final int HEADER_BYTES = 24;
  private static final int NOISE_BYTES = 4 << 20;

  /** What a genuine record says of itself. */
  record Event(long id, int topic, int key, long intendedNanos) {}

  private final long seed;
  private final Map<String, Integer> topicsByName = new HashMap<>();
  private final byte[] noise = new byte[NOISE_BYTES];

  public Payloads(Population population) {
    this.seed = population.workload().seed();
    population.topics().forEach(topic -> topicsByName.put(topic.name(), topicsByName.size()));
    population.workload().random("noise", 0).nextBytes(noise);
  }

  public byte[] key(int topic, int key) {
    long scattered = Hashing.xxh3_64().hashLongLongToLong(seed, (long) topic << 32 | key);
    return ByteBuffer.allocate(KEY_BYTES).putLong(scattered).putInt(topic).putInt(key).array();
  }

  byte[] value(Event event, byte[] key, int feed, int bytes) {
    int length = bytes - HEADER_BYTES;
    int offset = Math.floorMod(event.id() * 7919, NOISE_BYTES - length);
    ByteBuffer value =
        ByteBuffer.allocate(bytes)
            .putInt(feed)
            .putLong(event.id())
            .putLong(event.intendedNanos())
            .putInt(0)
            .put(noise, offset, length)
            .flip();
    return value.putInt(CHECKSUM_AT, checksum(ByteBuffer.wrap(key), value)).array();
  }

  /** A topic's number, or -1 if the population has none of that name. */
  int numberOf(String topic) {
    return topicsByName.getOrDefault(topic, -1);
  }

  /** The event that a record holds, or null if no feed made that record for that topic. */
  @Nullable Event recognise(int topic, ByteBuffer lentKey, ByteBuffer lentValue) {
    ByteBuffer key = lentKey.slice();
    ByteBuffer value = lentValue.slice();
    boolean genuine =
        topic >= 0
            && key.remaining() == KEY_BYTES
            && value.remaining() >= HEADER_BYTES
            && key.getInt(8) == topic
            && value.getInt(CHECKSUM_AT) == checksum(key, value);
    return genuine
        ? new Event(value.getLong(4), key.getInt(8), key.getInt(12), value.getLong(12))
        : null;
  }

  private static int checksum(ByteBuffer key, ByteBuffer value) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.slice());
    checksum.update(value.slice(0, CHECKSUM_AT));
    checksum.update(value.slice(HEADER_BYTES, value.remaining() - HEADER_BYTES));
    return (int) checksum.getValue();
  }
}
