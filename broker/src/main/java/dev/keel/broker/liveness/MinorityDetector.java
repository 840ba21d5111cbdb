package dev.keel.broker.liveness;

import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether this broker is in a minority, or in the half that lacks the root, by pinging a
 * sample of the roster. Only if the sample is nearly even does it ping everybody. It does either
 * only when the probes or gossip give cause. A broker that is in a minority counts again once one
 * of the missing has answered, or if it asked only a sample and gossip disagrees.
 */
public final class MinorityDetector {
  private static final Duration PATIENCE = Duration.ofMillis(700);

  /** Time for a dial and a ping. The {@link MajorityProof} still bounds a minority's serving. */
  private static final Duration LATE_ANSWERS_COUNT_FOR = Duration.ofSeconds(3);

  /** A count is cheap in a small cluster, so fewer failed probes are cause for one. */
  private static final int PINGS_PER_FAILED_PROBE = 8;

  private static final int HAILED_PER_ROUND = 2;

  private static final int ROUNDS_BETWEEN_SAMPLES = 10;

  private static final int SAMPLE_SIZE = 48;

  /**
   * How far from half a sample must be to decide. It errs about once in a hundred for a side of 45%
   * or 55%, and is then soon taken again.
   */
  private static final int SAMPLE_MARGIN = 6;

  /** One asking of a sample, or of everybody. It ends as soon as enough have answered. */
  private final class Count {
    private final List<Broker> silent = new ArrayList<>();
    private final Set<BrokerId> answered = new HashSet<>();
    private final boolean decisive = gracePeriod.isOver();
    private boolean sampled;
    private boolean succeeded;
    private boolean outdated;
    private int answersWanted;
    private int outstanding;

    void begin() {
      List<Broker> others = new ArrayList<>(rosterPeers.others());
      sampled = others.size() > 2 * SAMPLE_SIZE;
      if (sampled) {
        Collections.shuffle(others, loop.random());
        ask(others.subList(0, SAMPLE_SIZE), SAMPLE_SIZE / 2 + SAMPLE_MARGIN);
      } else {
        ask(others, rosterPeers.othersForHalf());
      }
    }

    private void ask(List<Broker> others, int wanted) {
      silent.clear();
      answered.clear();
      answersWanted = wanted;
      outstanding = others.size();
      // Any longer, and a minority would not refuse within the promised time.
      Duration patience = gossipMessenger.doubleIfSlow(PATIENCE);
      long sentNanos = loop.nanoTime();
      for (Broker peer : others) {
        gossipMessenger.ping(
            peer, patience, reached -> note(peer, reached), () -> noteLate(peer, sentNanos));
      }
    }

    /** A side of just over half needs every answer, and on a slow network some are always late. */
    private void noteLate(Broker peer, long sentNanos) {
      if (loop.nanoTime() - sentNanos < LATE_ANSWERS_COUNT_FOR.toNanos()) {
        noteAnswer(peer);
      }
    }

    private void noteAnswer(Broker peer) {
      if (answered.add(peer.id()) && !succeeded && hasEnough()) {
        succeeded = true;
        foundEnough();
      }
    }

    private boolean hasEnough() {
      return answered.size() >= answersWanted && (sampled || rosterPeers.isQuorum(answered));
    }

    /** A sample errs most where gossip has found a bare quorum. */
    private boolean isNearlyEven() {
      return silent.size() < SAMPLE_SIZE / 2 + SAMPLE_MARGIN
          || (rosterPeers.isQuorumAlive() && rosterPeers.areFewToSpare());
    }

    private void note(Broker peer, boolean reached) {
      outstanding--;
      if (!reached) {
        silent.add(peer);
      } else {
        noteAnswer(peer);
      }
      if (outstanding > 0 || !equals(underWay)) {
        return;
      }
      if (sampled && isNearlyEven()) {
        sampled = false;
        ask(rosterPeers.others(), rosterPeers.othersForHalf());
      } else {
        underWay = null;
        lastCountWasSample = sampled;
        roundsSinceCount = 0;
        foundTooFew(silent, decisive);
        if (outdated) {
          rosterChanged();
        }
      }
    }
  }

  private final Loop loop;
  private final MemberList members;
  private final RosterPeers rosterPeers;
  private final GossipMessenger gossipMessenger;
  private final ReconnectGracePeriod gracePeriod;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Deque<Broker> missing = new ArrayDeque<>();

  /** By how many the failed probes have lately outrun the others. */
  private int failedProbes;

  private long alive;
  private @Nullable Count underWay;
  private boolean lastCountWasSample;
  private int roundsSinceCount;
  private boolean inMinority;

  public MinorityDetector(
      Loop loop, MemberList members, RosterPeers rosterPeers, GossipMessenger gossipMessenger) {
    this.gracePeriod = new ReconnectGracePeriod(loop);
    this.loop = loop;
    this.members = members;
    this.rosterPeers = rosterPeers;
    this.gossipMessenger = gossipMessenger;
  }

  public boolean inMinority() {
    return inMinority;
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Probes are a fair sample of the cluster: only in a minority do failures keep gaining. */
  public void noteProbe(boolean reached) {
    failedProbes = Math.max(0, failedProbes + (reached ? -1 : 1));
    if (!inMinority && !gracePeriod.hasBegun() && probesGiveCause()) {
      doubt();
    }
  }

  /** Half of a new roster may be within reach, where half of the old one was not. */
  public void rosterChanged() {
    if (underWay != null) {
      underWay.outdated = true;
    } else if (inMinority) {
      count();
    }
  }

  public void runRound() {
    gracePeriod.noteRound();
    if (inMinority) {
      hailTheMissing();
      resampleIfGossipDisagrees();
    } else if (gracePeriod.hasBegun() || rumorsGiveCause()) {
      doubt();
    }
  }

  private void doubt() {
    gracePeriod.begin();
    count();
  }

  /** This is how a small minority notices. */
  private boolean probesGiveCause() {
    return failedProbes
        > Math.min(members.doublings(), members.up().size() / PINGS_PER_FAILED_PROBE);
  }

  /** A large minority notices by the rumors of all its probers. */
  private boolean rumorsGiveCause() {
    long before = alive;
    alive = rosterPeers.othersAlive();
    // Probing at random is slow to find the last few who are gone, so near half any fall counts.
    return !rosterPeers.isQuorumAlive() || (alive < before && rosterPeers.areFewToSpare());
  }

  /** A sample may have erred, and then none of those that it missed need ever answer. */
  private void resampleIfGossipDisagrees() {
    if (lastCountWasSample
        && ++roundsSinceCount % ROUNDS_BETWEEN_SAMPLES == 0
        && rosterPeers.isQuorumAlive()) {
      count();
    }
  }

  private void hailTheMissing() {
    for (int i = 0; i < Math.min(HAILED_PER_ROUND, missing.size()); i++) {
      missing.addLast(missing.removeFirst());
      gossipMessenger.ping(
          rosterPeers.whereabouts(missing.getLast()),
          PATIENCE,
          reached -> {
            if (reached) {
              count();
            }
          });
    }
  }

  /** A count that may decide does not wait for one that may not. */
  private void count() {
    if (rosterPeers.othersForHalf() == 0) {
      foundEnough();
    } else if (underWay == null || (!underWay.decisive && gracePeriod.isOver())) {
      underWay = new Count();
      underWay.begin();
    }
  }

  private void foundEnough() {
    underWay = null;
    failedProbes = 0;
    gracePeriod.reset();
    conclude(false);
  }

  private void foundTooFew(List<Broker> silent, boolean decisive) {
    // Brokers return in blocks, which pings in the roster's order could take long to reach.
    Collections.shuffle(silent, loop.random());
    missing.clear();
    missing.addAll(silent);
    if (decisive) {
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
