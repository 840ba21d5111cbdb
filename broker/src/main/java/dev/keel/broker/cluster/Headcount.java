package dev.keel.broker.cluster;

import dev.keel.protocol.cluster.Broker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Finds out whether this broker is in a minority, by pinging the whole roster. That costs as much
 * as the cluster is large, so it is done only when the probes or the rumors give cause, and a
 * broker that is in a minority counts again only once one of the missing has answered.
 */
final class Headcount {
  private static final Duration PATIENCE = Duration.ofMillis(700);

  /** For how long counts must fall short. A link that has just failed needs time to dial again. */
  private static final int ROUNDS_OF_GRACE = 4;

  private static final int HAILED_PER_ROUND = 2;

  /** One asking of everybody. It ends as soon as half have answered. */
  private final class Count {
    private final List<Broker> silent = new ArrayList<>();
    private int answersWanted;
    private int outstanding;

    void begin(List<Broker> others, int wanted) {
      answersWanted = wanted;
      outstanding = others.size();
      others.forEach(peer -> gossiper.ping(peer, PATIENCE, reached -> note(peer, reached)));
    }

    private void note(Broker peer, boolean reached) {
      outstanding--;
      if (!reached) {
        silent.add(peer);
      } else if (--answersWanted == 0) {
        counting = false;
        foundEnough();
      }
      if (outstanding == 0 && answersWanted > 0) {
        counting = false;
        foundTooFew(silent);
      }
    }
  }

  private final Beliefs beliefs;
  private final Roll roll;
  private final Gossiper gossiper;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Deque<Broker> missing = new ArrayDeque<>();

  /** By how many the failed probes have lately outrun the others. */
  private int failedProbes;

  private long alive;
  private int roundsInDoubt;
  private boolean counting;
  private boolean inMinority;

  Headcount(Beliefs beliefs, Roll roll, Gossiper gossiper) {
    this.beliefs = beliefs;
    this.roll = roll;
    this.gossiper = gossiper;
  }

  boolean inMinority() {
    return inMinority;
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Probes are a fair sample of the cluster: only in a minority do failures keep gaining. */
  void noteProbe(boolean reached) {
    failedProbes = Math.max(0, failedProbes + (reached ? -1 : 1));
  }

  /** Half of a new roster may be within reach, where half of the old one was not. */
  void rosterChanged() {
    if (inMinority) {
      count();
    }
  }

  void runRound() {
    if (inMinority) {
      hailTheMissing();
    } else if (roundsInDoubt > 0 || hasCauseForDoubt()) {
      roundsInDoubt++;
      count();
    }
  }

  /**
   * A small minority notices by its own probes, and a large one by the rumors of all its probers.
   */
  private boolean hasCauseForDoubt() {
    long before = alive;
    alive = roll.others().stream().filter(peer -> beliefs.isAlive(peer.disk())).count();
    int half = roll.othersForHalf();
    // Probing at random is slow to find the last few who are gone, so near half any fall counts.
    return failedProbes > beliefs.doublings()
        || alive < half
        || (alive < before && alive < half + half / 4);
  }

  private void hailTheMissing() {
    for (int i = 0; i < Math.min(HAILED_PER_ROUND, missing.size()); i++) {
      missing.addLast(missing.removeFirst());
      gossiper.ping(
          roll.whereabouts(missing.getLast()),
          PATIENCE,
          reached -> {
            if (reached) {
              count();
            }
          });
    }
  }

  private void count() {
    if (roll.othersForHalf() == 0) {
      foundEnough();
    } else if (!counting) {
      counting = true;
      new Count().begin(roll.others(), roll.othersForHalf());
    }
  }

  private void foundEnough() {
    failedProbes = 0;
    roundsInDoubt = 0;
    conclude(false);
  }

  private void foundTooFew(List<Broker> silent) {
    missing.clear();
    missing.addAll(silent);
    if (roundsInDoubt > ROUNDS_OF_GRACE) {
      conclude(true);
    }
  }

  private void conclude(boolean minority) {
    if (inMinority != minority) {
      inMinority = minority;
      listeners.forEach(Runnable::run);
    }
  }
}
