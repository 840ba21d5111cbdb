package dev.keel.protocol.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.protocol.access.AccessPolicy;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.random.RandomGenerator;

/** Identifies a producer, so that a record that it sends twice is stored once. */
public record ProducerId(long value) implements Comparable<ProducerId> {
  /** Begins the names under which orphaned records are published again. */
  public static final String REPUBLISHER = "(orphans)-";

  /** The top bits of those names' identities, which no other hash is allowed to have. */
  private static final long REPUBLISHER_BITS = 0xA5A5L << 48;

  private static final long TOP_BITS = 0xFFFFL << 48;

  /** The identity of every producer that goes by this name. */
  public static ProducerId named(String name) {
    long hash = Hashing.xxh3_64().hashBytesToLong(name.getBytes(UTF_8));
    return name.startsWith(REPUBLISHER)
        ? new ProducerId(REPUBLISHER_BITS | (hash & ~TOP_BITS))
        : ordinary(hash | Long.MIN_VALUE);
  }

  private static ProducerId ordinary(long hash) {
    var id = new ProducerId(hash);
    return id.isRepublisher() ? new ProducerId(hash ^ Long.lowestOneBit(TOP_BITS)) : id;
  }

  /** An identity for one run of one producer. */
  public static ProducerId anonymous(RandomGenerator random) {
    return new ProducerId(random.nextLong() >>> 1);
  }

  /** Both hashes below keep the sign. */
  public boolean isNamed() {
    return value < 0;
  }

  /** All who administer a topic share such a name, so that each orphaned record is stored once. */
  public boolean isRepublisher() {
    return (value & TOP_BITS) == REPUBLISHER_BITS;
  }

  /** The identity in the batches of one {@link NameClaim#incarnation} of this name. */
  public ProducerId in(long incarnation) {
    return hashedWith(ByteBuffer.allocate(Long.BYTES).putLong(incarnation).array());
  }

  /** What this identity stands for when the access tokens of that owner use it. */
  public ProducerId ownedBy(String owner) {
    return owner.equals(AccessPolicy.NO_OWNER) ? this : hashedWith(owner.getBytes(UTF_8));
  }

  /** The hash is one-way, so no choice of the inputs gives another producer's identity. */
  private ProducerId hashedWith(byte[] suffix) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      sha.update(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
      long hash = ByteBuffer.wrap(sha.digest(suffix)).getLong();
      return ordinary((hash & Long.MAX_VALUE) | (value & Long.MIN_VALUE));
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  @Override
  public int compareTo(ProducerId other) {
    return Long.compare(value, other.value);
  }
}
