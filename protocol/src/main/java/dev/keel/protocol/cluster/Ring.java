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
    long hash = Hashing.xxh3_64().hashBytesToLong(name.getBytes(UTF_8));
    // Arcs are equal when they are first made, so there is a good first guess.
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
    return vnodes.get(low).id();
  }
}
