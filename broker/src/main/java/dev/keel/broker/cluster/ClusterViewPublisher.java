package dev.keel.broker.cluster;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.broker.cluster.bootstrap.StartupRollbackCheck;
import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.identity.GivenUpDisks;
import dev.keel.broker.liveness.MinorityDetector;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.MembershipCache;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.EmptyDisk;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Combines the cluster map and the member list into immutable {@link ClusterView}s, and publishes
 * at most one in a turn. Nothing votes or answers without a view, so none is published until the
 * startup rollback check has passed and the broker's tenure is settled.
 */
final class ClusterViewPublisher {
  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final MinorityDetector minorityDetector;
  private final StartupRollbackCheck rollbackCheck;
  private final MembershipCache<Map<DiskId, BrokerLiveness>> liveness;
  private final MembershipCache<Map<DiskId, EmptyDisk>> emptyDisks;
  private final Deferred announcement;
  private final List<Consumer<ClusterView>> listeners = new ArrayList<>();
  private @Nullable ClusterView cached;
  private @Nullable ClusterView announced;

  ClusterViewPublisher(
      Loop loop,
      MemberList members,
      ClusterMapStore mapStore,
      GivenUpDisks givenUp,
      MinorityDetector minorityDetector,
      StartupRollbackCheck rollbackCheck) {
    this.members = members;
    this.mapStore = mapStore;
    this.minorityDetector = minorityDetector;
    this.rollbackCheck = rollbackCheck;
    this.liveness = new MembershipCache<>(members, mapStore, () -> livenessOf(members, givenUp));
    this.emptyDisks =
        new MembershipCache<>(
            members,
            mapStore,
            () -> EmptyDisks.in(requireNonNull(mapStore.current()), members, givenUp));
    this.announcement = new Deferred(loop, this::announce);
    members.onChange(this::invalidate);
    mapStore.onChange(this::invalidate);
    minorityDetector.onChange(this::invalidate);
    rollbackCheck.whenPassed(this::invalidate);
  }

  @Nullable ClusterView current() {
    ClusterMap map = mapStore.current();
    if (cached == null && map != null) {
      cached =
          new ClusterView(
              map,
              liveness.get(),
              members.leaders(),
              minorityDetector.inMinority(),
              emptyDisks.get());
    }
    return cached;
  }

  void onChange(Consumer<ClusterView> listener) {
    check(announced == null, "listeners are added in the turn that starts the broker");
    listeners.add(listener);
  }

  private static Map<DiskId, BrokerLiveness> livenessOf(MemberList members, GivenUpDisks givenUp) {
    Map<DiskId, BrokerLiveness> liveness = new LinkedHashMap<>();
    for (MemberState member : members.all()) {
      MemberState believed =
          givenUp.contains(member.disk()) ? member.with(MemberState.Health.DEAD) : member;
      liveness.put(member.disk(), believed.liveness());
    }
    ignoreSlownessIfWidespread(liveness);
    return Collections.unmodifiableMap(liveness);
  }

  /**
   * When over a third are slow, the cause is the load, and moving work about would only add to it.
   * One that is degraded and not slow is in a minority, and its work must move however many are.
   */
  private static void ignoreSlownessIfWidespread(Map<DiskId, BrokerLiveness> liveness) {
    List<BrokerLiveness> up = liveness.values().stream().filter(BrokerLiveness::up).toList();
    if (3 * up.stream().filter(each -> each.condition().slow()).count() > up.size()) {
      liveness.replaceAll((disk, seen) -> seen.withoutDegraded());
    }
  }

  private void invalidate() {
    cached = null;
    announcement.request();
  }

  private void announce() {
    ClusterView view = current();
    if (view != null
        && rollbackCheck.hasPassed()
        && members.self().tenure() != null
        && !view.equals(announced)) {
      announced = view;
      listeners.forEach(listener -> listener.accept(view));
    }
  }
}
