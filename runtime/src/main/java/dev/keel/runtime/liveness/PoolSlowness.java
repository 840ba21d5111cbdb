package dev.keel.runtime.liveness;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Doubles the timeouts of all of a pool's connections, new ones included, when many of its peers
 * answer late. The cause is then this machine or the network, and giving peers up would add to it.
 */
public final class PoolSlowness {
  private static final int FEWEST_SLOW_PEERS = 2;
  private static final int PEERS_FOR_EACH_SLOW_ONE = 5;

  private final int[] peersByDoublings = new int[FailureDetector.MOST_DOUBLINGS + 1];
  private int doublings;
  private @Nullable PoolSlowness busierPool;

  public int doublings() {
    return busierPool == null ? doublings : Math.max(doublings, busierPool.doublings());
  }

  public void follow(PoolSlowness busier) {
    busierPool = busier;
  }

  public void count(FailureDetector detector) {
    if (detector.wasHeardLately()) {
      peersByDoublings[detector.ownDoublings()]++;
    }
  }

  /** Takes the most doublings that enough of the peers counted since the last call have reached. */
  public void endCount() {
    int peers = 0;
    for (int count : peersByDoublings) {
      peers += count;
    }
    int enough = Math.max(FEWEST_SLOW_PEERS, peers / PEERS_FOR_EACH_SLOW_ONE);
    doublings = FailureDetector.MOST_DOUBLINGS;
    for (int slow = peersByDoublings[doublings]; doublings > 0 && slow < enough; ) {
      slow += peersByDoublings[--doublings];
    }
    Arrays.fill(peersByDoublings, 0);
  }
}
