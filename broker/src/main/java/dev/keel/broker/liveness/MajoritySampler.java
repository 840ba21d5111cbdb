package dev.keel.broker.liveness;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.liveness.gossip.GossipMessenger;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.ClusterRequest.CountRoster;
import dev.keel.protocol.wire.ClusterRequest.CountRoster.Counted;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Keeps the {@link MajorityProof} from expiring. Only a count of the whole roster establishes it.
 * Gossip's probes are a sample that carries it forward at no cost, for as long as every one is
 * answered and gossip misses nobody more, beyond a very few.
 *
 * <p>A broker of a small cluster counts for itself. In a large one all ask the same few brokers to
 * count, so that trouble everywhere costs messages in proportion to the brokers, and not their
 * square. One of those that has no doubt answers with its own probes instead, so that one broker's
 * trouble costs the same in a cluster of any size.
 */
public final class MajoritySampler {
  private static final long VALID_NANOS = MajorityProof.VALID_FOR.toNanos();

  /** A cut is ruled out only up to the first of so many answered probes. */
  private static final int PROBES = 12;

  /**
   * A count is asked for with this much of the proof left, if there is doubt, and if there is none.
   */
  private static final long LEFT_IN_DOUBT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long LEFT_OTHERWISE_NANOS = Duration.ofMillis(2_200).toNanos();

  /** With less left, another broker's probes may be too old by the time that they are told. */
  private static final long LEFT_FOR_EXACT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Gossip tells everybody of each suspicion, so one broker in so many may go without a count. */
  private static final int BROKERS_PER_IGNORED_ABSENCE = 50;

  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(500);
  private static final int MOST_BROKERS_TO_COUNT_ALONE = 24;

  /** Attempts go round the first so many brokers that are alive, a few at a time. */
  private static final int COUNTERS = 12;

  private static final int COUNTERS_PER_ATTEMPT = 3;

  private final Loop loop;
  private final RosterPeers rosterPeers;
  private final RosterCounter counter;
  private final GossipMessenger messenger;
  private final TimedCalls calls;
  private final MajorityProof proof;

  /** When the latest answered probes were sent. */
  private final Deque<Long> probeNanos = new ArrayDeque<>();

  private boolean inDoubt = true;
  private long doubtedNanos;
  private long waivedNanos;
  private long missing;
  private long nextAttemptNanos;
  private int attempts;

  public MajoritySampler(
      Loop loop,
      RosterPeers rosterPeers,
      RosterCounter counter,
      GossipMessenger messenger,
      TimedCalls calls,
      MajorityProof proof) {
    this.loop = loop;
    this.rosterPeers = rosterPeers;
    this.counter = counter;
    this.messenger = messenger;
    this.calls = calls;
    this.proof = proof;
    this.doubtedNanos = loop.nanoTime();
    this.waivedNanos = doubtedNanos;
    this.nextAttemptNanos = doubtedNanos;
  }

  public void noteProbe(long sentNanos, boolean reached) {
    if (!reached) {
      doubt();
      return;
    }
    probeNanos.addLast(sentNanos);
    if (probeNanos.size() > PROBES) {
      probeNanos.removeFirst();
    }
  }

  /** A broker that knows that it is in a minority asks for nothing, until it has left it. */
  public void runRound(boolean inMinority) {
    long now = loop.nanoTime();
    boolean waived = rosterPeers.othersForHalf() <= 1 && rosterPeers.size() <= 3;
    proof.setQuorumToAsk(waived ? null : rosterPeers.quorum());
    if (waived) {
      proof.waive(); // Any write is proof enough, since it needs a second replica.
      waivedNanos = now;
      return;
    }
    if (proof.isWaived()) {
      // A starting broker answers nothing until a quorum has cleared its disk.
      proof.extendTo(waivedNanos + VALID_NANOS);
    }
    long missingBefore = missing;
    missing = rosterPeers.size() - 1 - rosterPeers.othersAlive();
    boolean fewMissing = missing <= rosterPeers.size() / BROKERS_PER_IGNORED_ABSENCE;
    if ((missing > missingBefore && !fewMissing) || inMinority || proof.hasExpired(now)) {
      doubt();
    }
    if (probesCarryProof()) {
      proof.extendTo(probeNanos.getFirst() + VALID_NANOS);
    }
    if (inMinority) {
      attempts = 0;
    } else if (proof.hasExpired(now + (needsCount() ? LEFT_IN_DOUBT_NANOS : LEFT_OTHERWISE_NANOS))
        && now - nextAttemptNanos >= 0) {
      nextAttemptNanos = now + messenger.doubleIfSlow(BETWEEN_ATTEMPTS).toNanos();
      askForCount(now);
    }
  }

  /** Whoever reaches this broker is on its side, so what proves it for one does for both. */
  public void answer(CountRoster request, Callback<Counted> done) {
    long now = loop.nanoTime();
    if (!request.exact()
        && counter.hasRosterOf(request)
        && probesCarryProof()
        && now - probeNanos.getFirst() < VALID_NANOS - LEFT_OTHERWISE_NANOS) {
      done.ok(new Counted(now - probeNanos.getFirst()));
      return;
    }
    counter.count(
        request,
        done.delegateFailure(
            counted -> {
              renew(now - counted.ageNanos());
              done.ok(counted);
            }));
  }

  private boolean probesCarryProof() {
    return !needsCount() && probeNanos.size() == PROBES;
  }

  /** Only the living are probed, so near half the loss of too few to be sampled ends the quorum. */
  private boolean needsCount() {
    return inDoubt || rosterPeers.areFewToSpare();
  }

  private void doubt() {
    inDoubt = true;
    doubtedNanos = loop.nanoTime();
  }

  private void askForCount(long sentNanos) {
    ClusterId cluster = requireNonNull(rosterPeers.cluster());
    boolean exact = attempts > 0 || proof.hasExpired(sentNanos + LEFT_FOR_EXACT_NANOS);
    var request = new CountRoster(cluster, rosterPeers.size(), exact);
    Callback<Counted> done =
        Callback.of(counted -> renew(sentNanos - counted.ageNanos()), failure -> {});
    if (rosterPeers.size() <= MOST_BROKERS_TO_COUNT_ALONE) {
      counter.count(request, done);
      return;
    }
    List<Broker> counters =
        rosterPeers.others().stream()
            .sorted(
                Comparator.comparing((Broker peer) -> !rosterPeers.isAlive(peer))
                    .thenComparingLong(peer -> peer.disk().value()))
            .skip(attempts++ * (long) COUNTERS_PER_ATTEMPT % COUNTERS)
            .limit(COUNTERS_PER_ATTEMPT)
            .toList();
    counters.forEach(peer -> calls.call(peer.address(), request, MajorityProof.VALID_FOR, done));
  }

  private void renew(long countedNanos) {
    attempts = 0;
    inDoubt &= countedNanos - doubtedNanos < 0;
    proof.extendTo(countedNanos + VALID_NANOS);
  }
}
