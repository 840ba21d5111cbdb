package dev.keel.runtime.liveness;

import dev.keel.protocol.cluster.Address;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Doubles the timeouts of all of a pool's connections, new ones included, when many of its peers
 * answer late. The cause is then this machine or the network, and giving peers up would add to it.
 */
public final class PoolSlowness {
  private static final int FEWEST_SLOW_PEERS = 2;
  private static final int CONNECTIONS_FOR_EACH_SLOW_ONE = 5;

  private final int[] connectionsByDoublings = new int[FailureDetector.MOST_DOUBLINGS + 1];

  /** By address, since a broker has two connections to one peer: gossip's and Raft's. */
  private final Map<Address, Integer> slowPeers = new HashMap<>();

  private int doublings;
  private @Nullable PoolSlowness busierPool;

  public int doublings() {
    return busierPool == null ? doublings : Math.max(doublings, busierPool.doublings());
  }

  public void follow(PoolSlowness busier) {
    busierPool = busier;
  }

  /** {@code address} is asked only of a connection whose answers were late. */
  public void count(FailureDetector detector, Supplier<Optional<Address>> address) {
    if (detector.wasHeardLately()) {
      int own = detector.ownDoublings();
      connectionsByDoublings[own]++;
      if (own > 0) {
        address.get().ifPresent(peer -> slowPeers.merge(peer, own, Math::max));
      }
    }
  }

  /** Takes the most doublings reached by enough of the connections counted since the last call. */
  public void endCount() {
    doublings = slowPeers.size() < FEWEST_SLOW_PEERS ? 0 : FailureDetector.MOST_DOUBLINGS;
    while (doublings > 0 && !haveEnoughReached(doublings)) {
      doublings--;
    }
    Arrays.fill(connectionsByDoublings, 0);
    slowPeers.clear();
  }

  private boolean haveEnoughReached(int level) {
    int all = Arrays.stream(connectionsByDoublings).sum();
    int slow = Arrays.stream(connectionsByDoublings).skip(level).sum();
    return slow >= all / CONNECTIONS_FOR_EACH_SLOW_ONE
        && slowPeers.values().stream().filter(own -> own >= level).count() >= FEWEST_SLOW_PEERS;
  }
}
