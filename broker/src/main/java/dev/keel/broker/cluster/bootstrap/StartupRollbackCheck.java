package dev.keel.broker.cluster.bootstrap;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.identity.DiskIdentity;
import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.broker.liveness.RosterPeers;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest.CheckDisk;
import dev.keel.protocol.wire.ClusterRequest.PullMap;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the restore of a few disks from an undeclared restore of the cluster. A starting broker and
 * each of its peers compare their disks with the flush watermarks that the other has seen. The
 * check passes once a quorum agrees both ways. The remaining peers are asked as they come up.
 *
 * <p>A disagreement does not say which side belongs. A disk that is behind serves, in a new tenure,
 * once a peer that has passed finds fewer than half of the roster to be so. A starting broker that
 * is ahead of most others was left out of their restore, and stops.
 */
public final class StartupRollbackCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StartupRollbackCheck.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /**
   * How long to wait for the rest after a quorum, since only one peer may have seen the last
   * watermark.
   */
  private static final Duration GRACE = Duration.ofMillis(250);

  /** The same, for a peer that gossip holds to be alive. */
  private static final Duration GRACE_FOR_THE_ALIVE = Duration.ofSeconds(2);

  /**
   * Each peer is asked twice, since the last boot's final watermark may still have been in flight
   * when it first answered.
   */
  private static final Duration RECHECK_DELAY = Duration.ofSeconds(2);

  /** A start that was cut off for longer may be older than peers that cannot date a removal. */
  private static final Duration DATES_THE_START_FOR = Duration.ofSeconds(10);

  static final Failure LEFT_OUT =
      Failure.refused(
          ErrorCode.WRONG_CLUSTER,
          "Most other brokers have been restored from a backup, and this data directory is later than that. If that was meant, start this broker with an empty one. If not, keep it, and start them with their latest directories.");

  private static final String NOTHING_IS_SET_ASIDE =
      ", so it cannot catch up; nothing is set aside. Start this broker with its latest directory; or, to restore all brokers, stop them all first.";

  private enum State {
    ASKING,
    WAITING,
    /** The broker serves, but lets no old copy pass, and may yet find that it was left out. */
    PASSED_BY_STAND_INS,
    PASSED,
    FAILED
  }

  private final Loop loop;
  private final DiskIdentity identity;

  private final GivenUpDisks givenUp;
  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final RosterPeers rosterPeers;
  private final RollbackWitness witness;
  private final RecoveryFenceCheck fence;
  private final MapConfirmation confirmation;
  private final TimedCalls calls;
  private final Predicate<List<Boot>> onRollback;
  private final Consumer<Failure> onMustStop;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Set<BrokerId> asking = new HashSet<>();
  private final Set<BrokerId> answered = new HashSet<>();
  private final Set<BrokerId> agreeing = new HashSet<>();
  private final Set<BrokerId> disputing = new HashSet<>();
  private final Map<BrokerId, DiskId> standIns = new HashMap<>();
  private final Set<BrokerId> dueAgain = new HashSet<>();
  private State state;
  private final long startNanos;
  private long quorumNanos;
  private long passedNanos;
  private boolean knownToBeBehind;

  private long startEpoch;
  private long lastEpoch;
  private Set<DiskId> rosterDisks;
  private @Nullable Long lastRemovalNanos;

  /**
   * {@code onRollback} hears of which boots this disk lacks writes, and says whether the broker
   * restarts for that.
   */
  public StartupRollbackCheck(
      Loop loop,
      DiskIdentity identity,
      GivenUpDisks givenUp,
      MemberList members,
      ClusterMapStore mapStore,
      RosterPeers rosterPeers,
      RollbackWitness witness,
      TimedCalls calls,
      Predicate<List<Boot>> onRollback,
      Consumer<Failure> onMustStop) {
    this.loop = loop;
    this.identity = identity;

    this.members = members;
    this.mapStore = mapStore;
    this.rosterPeers = rosterPeers;
    this.witness = witness;
    this.fence = new RecoveryFenceCheck(mapStore);
    this.confirmation = new MapConfirmation(identity.history(), members, witness, calls);
    this.calls = calls;
    this.onRollback = onRollback;
    this.onMustStop = onMustStop;
    this.givenUp = givenUp;
    this.state = hasNothingToAnswerFor() ? State.PASSED : State.ASKING;
    this.startNanos = loop.nanoTime();
    this.startEpoch = identity.map() == null ? 0 : identity.map().epoch();
    this.lastEpoch = startEpoch;
    this.passedNanos = startNanos;
    this.rosterDisks = identity.map() == null ? Set.of() : disksOf(identity.map());
  }

  /**
   * A waiting start asks as soon as it learns of a broker or gets its first map, without waiting
   * for the next round.
   */
  public void start() {
    new RestoredRootCheck(loop, members, mapStore, witness, calls, onMustStop).start();
    Deferred askAgain = new Deferred(loop, this::askRemainingPeers);
    members.onChange(
        () -> {
          if (state == State.ASKING) {
            askAgain.request();
          }
        });
  }

  public boolean hasPassed() {
    return state == State.PASSED || state == State.PASSED_BY_STAND_INS;
  }

  /** The absent disks whose word this start needs, since it or a peer runs on an old copy. */
  public Stream<DiskId> awaitedDisks() {
    return state == State.WAITING && (isDisputed() || witness.areAnyBehind())
        ? absentBrokers().map(Broker::disk)
        : Stream.empty();
  }

  /** The latest epoch of the map that this disk or a peer had when this boot began. */
  public long startEpoch() {
    return startEpoch;
  }

  /** Notes when a disk leaves the roster, so that a peer can tell whether it started before. */
  public void onMap(ClusterMap map) {
    // A peer's later map comes at once. One that never came is of a history that has ended.
    if (hasPassed() && loop.nanoTime() - passedNanos > DATES_THE_START_FOR.toNanos()) {
      startEpoch = Math.min(startEpoch, lastEpoch);
    }
    lastEpoch = map.epoch();
    Set<DiskId> before = rosterDisks;
    rosterDisks = disksOf(map);
    if (!rosterDisks.containsAll(before)) {
      lastRemovalNanos = loop.nanoTime();
    }
  }

  private static Set<DiskId> disksOf(ClusterMap map) {
    return map.roster().stream().map(Broker::disk).collect(Collectors.toSet());
  }

  public void whenPassed(Runnable listener) {
    if (hasPassed()) {
      listener.run();
    } else {
      listeners.add(listener);
    }
  }

  public void askRemainingPeers() {
    if ((hasNothingToAnswerFor() && !witness.areAnyBehind()) || state == State.FAILED) {
      return;
    }
    for (Broker peer : rosterPeers.others()) {
      boolean worthAsking = !hasPassed() || members.isAlive(peer.disk());
      boolean due =
          !answered.contains(peer.id())
              || dueAgain.contains(peer.id())
              || (state == State.PASSED && witness.needsWordOf(peer.disk()));
      if (worthAsking && due && asking.add(peer.id())) {
        ask(peer);
      }
    }
    decide();
  }

  /** Answers another broker's check. */
  public void answer(CheckDisk check, Consumer<CheckDisk.Verdict> done) {
    ClusterMap map = mapStore.current();
    witness.examine(
        check.history(),
        behind ->
            done.accept(
                new CheckDisk.Verdict(
                    identity.broker(),
                    !behind && witness.tellsOfSettledRollback(check.history())
                        ? CheckDisk.Finding.BEHIND
                        : findingOf(behind),
                    identity.history(),
                    map == null ? 0 : map.epoch(),
                    lastRemovalNanos == null ? Long.MAX_VALUE : loop.nanoTime() - lastRemovalNanos,
                    map != null && map.broker(identity.disk()).isPresent(),
                    map != null && map.hasNeverHad(check.history().disk(), check.epoch()),
                    witness.fencedSince(check.history().disk()),
                    witness.latestBootOf(check.history().disk()),
                    witness.lostBootsOf(check.history().disk()))));
  }

  /** Answers with this broker's map, unless that might be of a history that a restore has ended. */
  public void giveMap(PullMap request, Callback<ClusterMap> done) {
    ClusterMap map = mapStore.current();
    DiskId caller = request.history().disk();
    if (map == null || (!hasPassed() && map.fencedByAnyRecoverySince(caller) <= request.epoch())) {
      done.refuse(ErrorCode.UNAVAILABLE, "This broker is still starting.");
      return;
    }
    witness.examine(
        request.history(),
        behind -> {
          boolean fenced = !map.uses(caller) && request.epoch() < witness.fencedSince(caller);
          if (fenced && !(hasPassed() && witness.areMostWith(map, members::isUp))) {
            done.fail(RecoveryFenceCheck.FENCED);
          } else if (!hasPassed()) {
            done.refuse(ErrorCode.UNAVAILABLE, "This broker is still starting.");
          } else if (request.first()) {
            done.ok(map);
          } else if (behind
              && ((request.ofAStranger() && !map.hasLeft(caller))
                  || findingOf(true) != CheckDisk.Finding.BEHIND)) {
            done.refuse(ErrorCode.WRONG_CLUSTER, "The caller's disk is an old copy.");
          } else if (!map.uses(identity.disk())) {
            done.refuse(
                ErrorCode.UNAVAILABLE, "This broker has not joined, and vouches for no map.");
          } else if (!map.uses(caller) && !witness.areMostWith(map, members::isUp)) {
            done.fail(MapConfirmation.TOO_FEW);
          } else if (fenced || (request.ofAStranger() && map.hasLeft(caller))) {
            confirmation.confirm(map, done);
          } else {
            done.ok(map);
          }
        });
  }

  /** A peer has refused its map so. A broker that serves would acknowledge what nobody reads. */
  public void stopAsFenced() {
    if (hasPassed()) {
      stop(RecoveryFenceCheck.FENCED.message());
    }
  }

  private CheckDisk.Finding findingOf(boolean behind) {
    if (!behind) {
      return CheckDisk.Finding.SOUND;
    }
    if (!hasPassed()) {
      return CheckDisk.Finding.DISPUTED;
    }
    if (witness.isHalfBehind()) {
      return CheckDisk.Finding.BEHIND_WITH_HALF;
    } else if (state == State.PASSED) {
      return CheckDisk.Finding.BEHIND;
    }
    return absentPeers() > 0 ? CheckDisk.Finding.UNCONFIRMED : CheckDisk.Finding.BEHIND_WITH_HALF;
  }

  private long absentPeers() {
    return absent().size();
  }

  private List<BrokerId> absent() {
    return absentBrokers().map(Broker::id).toList();
  }

  private Stream<Broker> absentBrokers() {
    return rosterPeers.others().stream()
        .filter(peer -> !answered.contains(peer.id()) && !givenUp.contains(peer.disk()));
  }

  /** Peers that are behind count too, once no absent one is left that could make them most. */
  private boolean hasQuorum() {
    return rosterPeers.isQuorumToStart(agreeing)
        || (witness.areAnyBehind() && !witness.isHalfBehind() && absent().isEmpty());
  }

  private boolean hasNothingToAnswerFor() {
    return identity.isNew() || givenUp.contains(identity.disk());
  }

  private void ask(Broker peer) {
    Runnable ended =
        () -> {
          asking.remove(peer.id());
          decide();
        };
    ClusterMap map = requireNonNull(mapStore.current());
    calls.call(
        peer.address(),
        new CheckDisk(map.lineage().origin(), identity.history(), map.epoch()),
        REQUEST_TIMEOUT,
        Callback.of(
            verdict -> {
              hear(verdict);
              witness.examine(
                  verdict,
                  map,
                  peerIsBehind -> {
                    count(verdict, peerIsBehind);
                    ended.run();
                  });
            },
            failure -> ended.run()));
  }

  private void hear(CheckDisk.Verdict verdict) {
    if (state == State.FAILED || givenUp.contains(verdict.history().disk())) {
      return;
    }
    fence.hear(verdict);
    String evidence =
        "This data directory is an old copy, or its journal has lost its end: broker %s saw disk %s flush more."
            .formatted(verdict.peer(), identity.disk());
    switch (verdict.finding()) {
      case SOUND -> disputing.remove(verdict.peer());
      case DISPUTED -> awaitVerdictOf(verdict.peer(), evidence);
      case UNCONFIRMED -> {
        // Both would serve, and one of them does not belong.
        if (hasPassed()) {
          stop(evidence + " Half of the cluster is empty or away" + NOTHING_IS_SET_ASIDE);
        } else {
          awaitVerdictOf(verdict.peer(), evidence);
        }
      }
      case BEHIND -> {
        witness.noteRestoredAloneThrough(requireNonNullElse(verdict.latestBoot(), identity.boot()));
        if (!knownToBeBehind) {
          knownToBeBehind = true;
          LOG.warn("{} It catches up from its peers.", evidence);
          witness.noteOwnRollback(hasPassed());
        }
        disputing.remove(verdict.peer());
        state = onRollback.test(verdict.lostBoots()) ? State.FAILED : state;
      }
      case BEHIND_WITH_HALF ->
          stop(evidence + " So is half of the cluster, or it is empty" + NOTHING_IS_SET_ASIDE);
    }
  }

  private void awaitVerdictOf(BrokerId peer, String evidence) {
    if (disputing.add(peer)) {
      LOG.warn(
          "{} That broker is still starting. If all were to be restored, empty its directory.",
          evidence);
    }
  }

  private void count(CheckDisk.Verdict verdict, boolean peerIsBehind) {
    BrokerId peer = verdict.peer();
    long age = loop.nanoTime() - startNanos;
    // The epochs of a history that a restore has ended say nothing of this one's.
    if (!hasPassed()
        && verdict.finding() == CheckDisk.Finding.SOUND
        && age < Math.min(DATES_THE_START_FOR.toNanos(), verdict.sinceRemovalNanos())) {
      startEpoch = Math.max(startEpoch, verdict.epoch());
    }
    if (peerIsBehind) {
      agreeing.remove(peer);
    } else {
      agreeing.add(peer);
    }
    if (verdict.onRoster()) {
      standIns.remove(peer);
    } else {
      standIns.put(peer, verdict.history().disk());
    }
    if (answered.add(peer)) {
      if (peerIsBehind && !hasPassed() && !absent().isEmpty()) {
        LOG.warn(
            "Broker {} runs on an old copy. If this broker waits, start {}, or give them up with keel cluster give-up.",
            peer,
            absent());
      }
      loop.schedule(RECHECK_DELAY, () -> dueAgain.add(peer));
    }
    if (disputing.contains(peer)
        || fence.isFencedBy(peer)
        || (peerIsBehind && state != State.PASSED)) {
      dueAgain.add(peer);
    } else {
      dueAgain.remove(peer);
    }
  }

  private void decide() {
    if (state == State.PASSED || state == State.FAILED) {
      return;
    }
    if (state == State.ASKING && rosterPeers.isQuorumToStart(answered)) {
      state = State.WAITING;
      quorumNanos = loop.nanoTime();
      loop.schedule(GRACE, this::decide);
    }
    if (state == State.ASKING || awaitsOthers()) {
      return;
    }
    if (witness.areMostBehind(absentPeers()) && !isDisputed()) {
      state = State.FAILED;
      onMustStop.accept(LEFT_OUT);
    } else if (state == State.PASSED_BY_STAND_INS) {
      state = restsOnStandIns() ? state : State.PASSED;
    } else if (!witness.areMostBehind(0)
        && !isDisputed()
        && !fence.awaitsRecoveredMap()
        && hasQuorum()) {
      state = restsOnStandIns() ? State.PASSED_BY_STAND_INS : State.PASSED;
      passedNanos = loop.nanoTime();
      listeners.forEach(Runnable::run);
    }
  }

  /**
   * An empty disk agrees with anyone, and a restore empties the brokers that joined after the
   * backup. So the absent may be copies, unless the disks that agree outnumber them.
   */
  private boolean restsOnStandIns() {
    ClusterMap map = requireNonNull(mapStore.current());
    standIns.values().removeIf(map::uses);
    List<BrokerId> others =
        map.serving().stream()
            .map(Broker::id)
            .filter(id -> !id.equals(identity.broker()) && !standIns.containsKey(id))
            .toList();
    long agreed = others.stream().filter(agreeing::contains).count();
    return !standIns.isEmpty() && 1 + agreed <= others.size() - agreed;
  }

  private boolean isDisputed() {
    return rosterPeers.others().stream().anyMatch(peer -> disputing.contains(peer.id()));
  }

  private boolean awaitsOthers() {
    long waitedNanos = loop.nanoTime() - quorumNanos;
    return (waitedNanos < GRACE.toNanos() && !asking.isEmpty())
        || (waitedNanos < GRACE_FOR_THE_ALIVE.toNanos()
            && rosterPeers.others().stream()
                .anyMatch(peer -> !answered.contains(peer.id()) && members.isAlive(peer.disk())));
  }

  private void stop(String reason) {
    state = State.FAILED;
    onMustStop.accept(Failure.refused(ErrorCode.WRONG_CLUSTER, reason));
  }
}
