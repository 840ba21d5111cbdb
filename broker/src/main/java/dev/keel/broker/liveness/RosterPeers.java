package dev.keel.broker.liveness;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.MembershipCache;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.MemberState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The roster's other brokers, counted by name. A broker that has come back with a new disk, or at a
 * new address, is still that broker, though the root may have no majority with which to note it.
 */
public final class RosterPeers {
  private final MemberList members;
  private final BrokerId self;
  private final ClusterMapStore saved;
  private final MembershipCache<Long> alive;
  private final MembershipCache<Boolean> quorumAlive;
  private final MembershipCache<Boolean> selfOnRoster;
  private final MembershipCache<Quorum> quorum;

  public RosterPeers(MemberList members, ClusterMapStore saved) {
    this.members = members;
    this.self = members.self().broker().id();
    this.saved = saved;
    this.alive = new MembershipCache<>(members, saved, () -> (long) aliveNames().size());
    this.quorumAlive = new MembershipCache<>(members, saved, () -> isQuorum(aliveNames()));
    this.quorum = new MembershipCache<>(members, saved, this::deriveQuorum);
    this.selfOnRoster =
        new MembershipCache<>(members, saved, () -> roster().stream().anyMatch(this::isSelf));
  }

  /** Each where it is most likely to be found. There are none until there is a cluster. */
  public List<Broker> others() {
    return roster().stream().filter(entry -> !isSelf(entry)).map(this::whereabouts).toList();
  }

  int size() {
    return roster().size();
  }

  boolean isAlive(Broker peer) {
    return members.isAlive(peer.disk());
  }

  /** How many of the others gossip holds to be alive. */
  long othersAlive() {
    return alive.get();
  }

  /** How many others make at least half of the roster, together with this broker. */
  int othersForHalf() {
    int half = (roster().size() + 1) / 2;
    return selfOnRoster.get() ? half - 1 : half;
  }

  /** Whether the others that gossip holds to be alive are little more than half, or fewer. */
  boolean areFewToSpare() {
    int half = othersForHalf();
    return othersAlive() < half + half / 4;
  }

  /** Whether the others that gossip holds to be alive make a {@linkplain #isQuorum quorum}. */
  boolean isQuorumAlive() {
    return quorumAlive.get();
  }

  /**
   * Whether these and this broker may go on: they are more than half of the roster, or exactly half
   * and the side that has the root. So of two sides at most one does.
   */
  boolean isQuorum(Set<BrokerId> others) {
    ClusterMap map = saved.current();
    return map == null || isQuorumOf(map.roster(), map, others);
  }

  /**
   * Whether these and this broker are a quorum of the roster, or of those on it that serve. The
   * lost must not hold up a start: once they are rebuilt another may go, and then the root that
   * would drop them may need this very broker.
   */
  public boolean isQuorumToStart(Set<BrokerId> others) {
    ClusterMap map = saved.current();
    return map != null && (isQuorumOf(map.serving(), map, others) || isQuorum(others));
  }

  /**
   * Whether nobody here need remember a revocation that a quorum once saved. That is so if the
   * brokers that have kept their disks are no quorum, or are one only with a disk, or a zone, that
   * may have been restored. Keel allows for one of those faults at a time.
   */
  public boolean mayHaveForgottenRevocations() {
    ClusterMap map = saved.current();
    if (map == null) {
      return false;
    }
    Predicate<Broker> hasOwnDisk = entry -> diskOf(entry).equals(entry.disk());
    Predicate<Broker> kept = hasOwnDisk.and(entry -> isSelf(entry) || isAlive(entry));
    if (!roster().stream().allMatch(hasOwnDisk)) {
      return !isQuorumOf(roster(), map, kept);
    }
    return roster().stream()
        .filter(kept.and(this::isUnsureOfRevocations))
        .collect(
            Collectors.groupingBy(
                entry -> Objects.<Object>requireNonNullElse(entry.zone(), entry.id()),
                Collectors.toSet()))
        .values()
        .stream()
        .anyMatch(zone -> !isQuorumOf(roster(), map, kept.and(entry -> !zone.contains(entry))));
  }

  private boolean isUnsureOfRevocations(Broker entry) {
    MemberState state = members.ofAny(entry.disk());
    return state != null && state.condition().unsureOfRevocations();
  }

  /** {@link #isQuorum} as it is now, for other loops too. There must be a cluster. */
  Quorum quorum() {
    return quorum.get();
  }

  public @Nullable ClusterId cluster() {
    return saved.cluster();
  }

  Broker whereabouts(Broker entry) {
    MemberState known = members.of(entry.disk());
    if (known != null && known.health() == MemberState.Health.ALIVE) {
      return known.broker();
    }
    MemberState namesake = members.lastAliveAs(entry.id());
    return namesake == null ? entry : namesake.broker();
  }

  /** The gate tests a set at each answer, so its size is looked at first. */
  private Quorum deriveQuorum() {
    ClusterMap map = Objects.requireNonNull(saved.current());
    List<Broker> roster = map.roster().stream().map(this::whereabouts).toList();
    return Quorum.of(
        roster,
        self,
        roster.stream().filter(this::isAlive).map(Broker::disk).collect(Collectors.toSet()),
        reached ->
            2 * (reached.size() + 1) >= roster.size()
                && (2 * reached.size() > roster.size() || isQuorumOf(roster, map, reached)));
  }

  private boolean isQuorumOf(List<Broker> brokers, ClusterMap map, Set<BrokerId> others) {
    return isQuorumOf(brokers, map, entry -> isSelf(entry) || others.contains(entry.id()));
  }

  /** The root's replicas break a tie, and the first of those breaks theirs. */
  private static boolean isQuorumOf(
      List<Broker> brokers, ClusterMap map, Predicate<Broker> isPresent) {
    long lead = leadAmong(brokers, isPresent);
    if (lead != 0) {
      return lead > 0;
    }
    List<Broker> root =
        map.root().disks().stream().flatMap(disk -> map.broker(disk).stream()).toList();
    lead = leadAmong(root, isPresent);
    return lead != 0 ? lead > 0 : isPresent.test((root.isEmpty() ? map.roster() : root).getFirst());
  }

  /** By how many the present outnumber the absent. */
  private static long leadAmong(List<Broker> brokers, Predicate<Broker> isPresent) {
    return 2 * brokers.stream().filter(isPresent).count() - brokers.size();
  }

  private DiskId diskOf(Broker entry) {
    return (isSelf(entry) ? members.self().broker() : whereabouts(entry)).disk();
  }

  private Set<BrokerId> aliveNames() {
    return others().stream().filter(this::isAlive).map(Broker::id).collect(Collectors.toSet());
  }

  private boolean isSelf(Broker entry) {
    return entry.id().equals(self);
  }

  private List<Broker> roster() {
    ClusterMap map = saved.current();
    return map == null ? List.of() : map.roster();
  }
}
