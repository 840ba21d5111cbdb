package dev.keel.broker.liveness;

import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.GossipNeighbours;
import dev.keel.protocol.cluster.Broker;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Keeps the {@link MajorityProof} from expiring. The failure detector needs running time to find a
 * minority, so its silence is proof only while few of its rounds are missed. A broker that has
 * missed rounds pings a sample of the roster instead, and once the proof has expired only such a
 * sample renews it.
 */
public final class MajoritySampler {
  /** The promised time within which a minority refuses. */
  private static final long VALID_NANOS = Duration.ofSeconds(5).toNanos();

  /** How much of that time the failure detector must have run for. */
  private static final Duration DETECTION = Duration.ofSeconds(4);

  /** Up to thirteen brokers it is everybody, and so exact. */
  private static final int SAMPLE_SIZE = 12;

  private static final long RENEWAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SAMPLE_GAP_NANOS = Duration.ofMillis(500).toNanos();

  /** An answer that waits out another stall still counts, as of when the ping was sent. */
  private static final Duration PING_TIMEOUT = Duration.ofNanos(VALID_NANOS);

  private final Loop loop;
  private final RosterPeers rosterPeers;
  private final GossipMessenger gossipMessenger;
  private final MajorityProof proof;

  /** When the latest rounds ran: as many as fit in {@link #DETECTION} when none is missed. */
  private final Deque<Long> roundNanos;

  private long nextSampleNanos;
  private boolean lastSampleFailed;

  public MajoritySampler(
      Loop loop,
      Duration round,
      RosterPeers rosterPeers,
      GossipMessenger gossipMessenger,
      MajorityProof proof) {
    this.loop = loop;
    this.rosterPeers = rosterPeers;
    this.gossipMessenger = gossipMessenger;
    this.proof = proof;
    this.nextSampleNanos = loop.nanoTime();
    // A starting broker answers nothing until a majority has cleared its disk.
    this.roundNanos =
        new ArrayDeque<>(Collections.nCopies((int) DETECTION.dividedBy(round), nextSampleNanos));
  }

  public void runRound() {
    long now = loop.nanoTime();
    roundNanos.removeFirst();
    roundNanos.addLast(now);
    if (rosterPeers.othersForHalf() <= 1) {
      proof.waive(); // Any write is proof enough, since it needs a second replica.
      return;
    }
    if (!proof.hasExpired(now)) {
      proof.extendTo(roundNanos.getFirst() + VALID_NANOS);
    }
    boolean missedRounds = now - roundNanos.getFirst() > DETECTION.toNanos();
    if ((missedRounds || proof.hasExpired(now)) && now - nextSampleNanos >= 0) {
      nextSampleNanos = now + SAMPLE_GAP_NANOS;
      pingSample(now);
    }
  }

  private void pingSample(long sentNanos) {
    List<Broker> others = new ArrayList<>(rosterPeers.others());
    if (lastSampleFailed) {
      Collections.shuffle(others, loop.random());
    } else {
      // The gossip neighbours are a random sample too, and need no dials from a broker in trouble.
      others.sort(
          Comparator.comparingLong(
              peer -> GossipNeighbours.distance(rosterPeers.self(), peer.disk())));
    }
    lastSampleFailed = true;
    int size = Math.min(SAMPLE_SIZE, others.size());
    int wanted = Math.ceilDiv(size * rosterPeers.othersForHalf(), others.size());
    List<Broker> answered = new ArrayList<>();
    for (Broker peer : others.subList(0, size)) {
      gossipMessenger.ping(
          peer,
          PING_TIMEOUT,
          reached -> {
            if (reached && answered.add(peer) && answered.size() == wanted) {
              renew(sentNanos);
            }
          });
    }
  }

  private void renew(long sentNanos) {
    lastSampleFailed = false;
    proof.extendTo(sentNanos + VALID_NANOS);
    nextSampleNanos = sentNanos + RENEWAL_NANOS;
  }
}
