package dev.keel.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;

/** The vnodes in the order of their arcs, which together cover every 64-bit hash. */
public record Ring(List<Vnode> vnodes) {
  public Ring {
    if (vnodes.isEmpty() || vnodes.getFirst().start() != Long.MIN_VALUE) {
      throw new IllegalArgumentException("A ring must cover every hash.");
    }
  }

  /** The vnode that owns the topic or group of this name. */
  public VnodeId ownerOf(String name) {
    return vnodes.get(indexOf(hashOf(name))).id();
  }

  /** Where the topic or group of this name lies on the ring. */
  public static long hashOf(String name) {
    return Hashing.xxh3_64().hashBytesToLong(name.getBytes(UTF_8));
  }

  long lastHashOf(int index) {
    return index + 1 == vnodes.size() ? Long.MAX_VALUE : vnodes.get(index + 1).start() - 1;
  }

  int indexOf(long hash) {
    // Arcs are equal when they are founded, so there is a good first guess.
    int guess = (int) Math.unsignedMultiplyHigh(hash - Long.MIN_VALUE, vnodes.size());
    boolean notBefore = vnodes.get(guess).start() <= hash;
    boolean notAfter = guess + 1 == vnodes.size() || hash < vnodes.get(guess + 1).start();
    int low = notBefore ? guess : 0;
    int high = notAfter ? guess : vnodes.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (vnodes.get(middle).start() <= hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
