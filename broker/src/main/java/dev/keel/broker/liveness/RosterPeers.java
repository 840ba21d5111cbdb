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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The roster's other brokers, counted by name. A broker that has come back with a new disk, or at a
 * new address, is still that broker, though the root may have no majority with which to note it.
 */
public final class RosterPeers {
  private final MemberList members;
  private final ClusterMapStore saved;
  private final MembershipCache<Long> alive;
  private final MembershipCache<Boolean> selfOnRoster;

  public RosterPeers(MemberList members, ClusterMapStore saved) {
    this.members = members;
    this.saved = saved;
    this.alive =
        new MembershipCache<>(
            members,
            saved,
            () -> others().stream().filter(peer -> members.isAlive(peer.disk())).count());
    this.selfOnRoster =
        new MembershipCache<>(members, saved, () -> roster().stream().anyMatch(this::isSelf));
  }

  /** Each where it is most likely to be found. There are none until there is a cluster. */
  public List<Broker> others() {
    return roster().stream().filter(entry -> !isSelf(entry)).map(this::whereabouts).toList();
  }

  DiskId self() {
    return members.self().broker().disk();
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

  /**
   * Whether these and this broker are more than half of the roster, or of those on it that serve.
   * The lost must not hold up a start: once they are rebuilt another may go, and then the root that
   * would drop them may need this very broker.
   */
  public boolean isMajority(Set<BrokerId> others) {
    ClusterMap map = saved.current();
    return map != null
        && (isMajorityOf(map.serving(), others) || isMajorityOf(map.roster(), others));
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

  private boolean isMajorityOf(List<Broker> brokers, Set<BrokerId> others) {
    long present =
        brokers.stream().filter(entry -> isSelf(entry) || others.contains(entry.id())).count();
    return 2 * present > brokers.size();
  }

  private boolean isSelf(Broker entry) {
    return entry.id().equals(members.self().broker().id());
  }

  private List<Broker> roster() {
    ClusterMap map = saved.current();
    return map == null ? List.of() : map.roster();
  }
}
